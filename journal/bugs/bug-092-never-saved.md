# B92: A rank with a lasting child was never saved, and never refused

A rank is now saved [with its children](../process-trees.md), so what follows holds only for a child that cannot be saved.

**How it showed.** Behind `exec ./model > >(tee log)` a job ran unprotected to its end, with warnings that nobody reads.

**The cause.** The child was named, and nothing followed.

**The fix.** If the job has no commit, and one child has held up a snapshot for twice `--rank-timeout` while its rank was not
waiting for it, the run stops with 2. The message names the child and the cures.

**The test.** `a_job_that_a_lasting_child_keeps_from_ever_being_saved_is_refused` in `tests/tests/cluster/hangs.rs`.

**What it cost.** Such a job, which used to run to its end if no machine failed, now needs `--interval off`.

**The first fix refused too much.** It knew only `wait` and `read` as ways to wait. A job that began with a long preprocessor under Python's
`subprocess.run(capture_output=True)` or `timeout=`, or under `dash`'s `wait`, now stopped with 2. So a rank also counts as waiting in `sigsuspend`,
and when it polls with a pipe from the child. And children that are at work in most looks are expected to end, however they are waited for. The test is
`a_child_that_is_waited_for_in_other_ways_or_is_at_work_does_not_end_the_job`.

**It still judged by the child alone.** One that was always busy was never refused, and one that slept was, though its rank kept asking after it. Now it takes
two of three signs: the child sleeps, the rank is at work, and the rank never asks. The tests are `a_busy_child_beside_a_rank_that_goes_its_own_way_is_refused_too`
and `a_sleeping_child_that_its_rank_keeps_asking_after_does_not_end_the_job`.

**Large untouched arrays are saved.** The kernel joins them into one region, and will not clone a region that is larger than the machine. For the moment of cloning
such a region is split, by giving its pieces different advice about reading ahead; the program's own advice of that kind is lost there. Where the kernel refuses all the same, as
under `vm.overcommit_memory=2`, the reason names the cure, and a rank that has never been cloned is refused at the third attempt. The tests are
`arrays_that_together_are_larger_than_the_machine_are_saved` and `a_rank_that_can_never_be_cloned_is_refused_and_one_that_has_a_commit_is_not`, in `process_habits.rs`.

**Waiting in a thread, or for a file.** Python's `subprocess.run` in a thread was refused if the main thread computed, because cutline's and the MPI's own threads poll too and so only the main one was looked at. Now
any thread counts that sleeps in `poll`, `select` or `epoll_wait` on a pipe from the child, or that keeps asking after children. A rank that mostly sleeps, looks for a missing file, and does not write to its child counts as waiting
too. The test is `a_child_that_a_thread_waits_for_or_that_is_to_leave_a_file_does_not_end_the_job`.

**A job with a commit was never ended.** An independent review of the known bugs began a pipe to `gzip` after the first commit. No other came, and each loss would have taken all the work since.
Such a job now stops too, with 2 and its commit intact. It gets ten times `--rank-timeout`, by default the ten minutes within which a commit is promised: twice would stop a model that packs
a file in the background for three minutes. A child that works unwatched for longer than ten now needs a longer timeout. Nor is any job refused once that rank has been cut, or all have exited.
The test is `a_job_that_a_child_keeps_from_being_saved_again_stops_and_can_be_resumed`.

**A connection that stayed was never refused either,** once its rank had been cut. It now gets the same ten timeouts, and must have cost five snapshots.
The test is `a_job_that_a_connection_keeps_from_being_saved_again_stops`.

**One rule has replaced all those signs.** Each of them guessed whether a child would end, and a busy child beside a sleeping rank, or one that the rank waited for, still left the job unprotected for good.
Now a rank only names the process or connection that keeps it from its cut. The coordinator stops the job with 2 once such hindrances have gone on for ten times `--rank-timeout` while a snapshot was due, with no cut
of all ranks in between (`coordinator/hindrances.rs`). The time begins anew while anything hangs. The tests above still hold, and the simulator's `hindrances.rs` has the rule.

**Not chosen:** stopping any job that commits nothing for so long. The coordinator cannot tell a full file server, or a large state on slow disks, from the program's fault, and P17 says that those only delay snapshots.
So the rule does not cover [B1552](bug-1552-sparse-temporary-file.md), whose snapshot is being written all the while.

**Left open.** Whether a child will ever end cannot be known. One that cannot be saved and stays for ten minutes stops the job, even if its rank waits for it, unless `--rank-timeout` is raised
(`limits/b092_child_that_ends_after_all_is_refused.py`). After a first cut, a lack of memory for the clone brings warnings only.

**Found by** the review of hangs and the review of the ranks, at 493d1ef.
