# Tests that failed by chance

**The problem.** CI retries no test, so one that fails now and then refuses a sound change. We repeated the 72 system tests that were new, changed or under suspicion, on seven cores of a machine whose load was 100 to 180.

| Test | What was found | What was done |
|---|---|---|
| `a_slow_receiver_holds_its_senders_back_instead_of_growing` | [B2749](bugs/bug-2749-a-slow-receiver-grows-on-a-busy-machine.md) | The product was mended. |
| `whatever_was_done_after_the_cut_is_undone_and_so_is_all_the_rest` | [B2790 to B2792](bugs/bug-2790-own-change-passes-for-an-answer.md) | The product was mended. |
| `forcing_that_is_staged_under_one_name_is_read_month_by_month_through_losses_and_a_commit_in_between` | Each `sleep` of its model loads the C library, which the log of reads counts. If the lost work had slept more often than the redone work, its log rightly stayed. A pause before the loss shows that every time. | The test now waits until the model has slept more often. The log must still go within two snapshots. |
| `a_trial_leaves_the_directory_alone_and_says_whether_cutline_pays` | It has not failed. But its verdicts held only for an overhead between -50% and 160%, which is measured in 1.3 s. Under load we saw -5% to 37%. | Nothing. A form that did not rest on the overhead was milder, and was taken back. |
| `proc_shows_no_difference_after_a_restore_that_is_not_listed` | It fails if anybody mounts something on the machine meanwhile, as some cases of `make known-issues` do. The suite's own mounts are private. | Nothing. Do not run the two side by side. |
| `at_random::through_power_cuts` | At that load both runs were still making steps when their time ran out. [B2560](bugs/bug-2560-no-node-takes-a-copy-after-a-power-cut.md) did not show. | Nothing. |
| `a_rank_is_saved_before_it_writes_a_restart_file_that_will_not_fit_beside_the_deleted_one` | Its smaller disk has 190 MiB, and the job needs 184. Of those, 42 are the stored build and 42 are two copies of the snapshot. So it will fail when the code has grown, and not by chance. | Nothing. |
| `an_edit_that_keeps_the_size_and_time_of_a_file_that_is_made_again_costs_a_restore` | Its one failure did not come again. | Nothing. |

A second fix of B2790's symptom, which asked the records of earlier incarnations whether the job had written a file, removed those stops too. It was left out, because it excused more and the first fix was enough.

## The cases of fixed bugs
We ran them about 4,000 times in all, at a load of 100 to 250.

| Case | What was found | What was done |
|---|---|---|
| `b1030_edit_of_mapped_bytes.py stores` | It had failed in CI, whose log did not keep the reason. Here it failed in one of 210 runs: Python's `Path.glob` raised an error when the job removed a directory of its journal. | The cases list a running job's directories with `matching`. It then passed 200 runs. The runner prints a failure's reason last. |
| `b004_slow_packer_meets_the_marker_twice.py` | [B2783](bugs/bug-2783-ended-block-forgets-its-files.md), a wrong result in 10 of 160 runs. | The product was mended, and it passed 160 runs. |
| `b1747_cut_inside_a_poll_for_a_lock.py exclusive` | Its twelve jobs took over the 240 s that are allowed once, at a load of 250. | Nothing. |
