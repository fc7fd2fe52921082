# B490: At the job's end a returned machine listed its old files as settled

**How it showed.** The promise check, seed 42015, on own disks. A machine was frozen, lost its ranks, and came back as a spare. Asked between the job's end
and its own exit, `cutline files --settled` listed history files of the lost work there. An archiver that overwrites would have lost the right ones.

**Cause.** The list at the end took the blocks that had last been on each disk, even if they had gone on elsewhere. Their files were removed only a moment later.

**Fix.** A disk that is about to be cleaned of such files adds nothing to the list. The condition is that of the cleaning.

**Test.** `a_machine_whose_block_has_ended_elsewhere_lists_none_of_its_old_files`, in `crates/node/files/tests/disks`. It fails without the fix. The seed depends on timing, and was not run again.

**Cost.** None.

**The first fix was not enough.** A machine knows its own old blocks by the path of its `--dir`, so after a resume with new ones a former host still listed them. Now a machine's own disk
adds only the blocks that are noted as having ended on it. The test is `nor_does_one_that_has_another_dir_now`, which fails without that.

**Nor did it remove them,** for the same reason. A disk is now also cleaned if no block was there in the incarnation in which the job has ended, whichever `--dir`
wrote its notes. Several spares may then find the same disk stale, so they take turns. The tests are `an_old_host_that_is_a_spare_with_a_new_dir_keeps_no_half_written_file` in
`identity.rs`, and `old_files_are_removed_by_spares_with_other_dirs_unless_they_are_of_the_last_incarnation`.

**Found by** the check of the promises.
