# B2550: A rollback brings back a removed input that the lost work had linked (fixed)

**Found by** independent testing of scripts beside a job.

**How it shows.** The lost work gives an input a second name, as `cp -al` does. A script removes the input, and the power is cut. The rollback brings the input back with a warning, and the run ends with 0.

**Cause.** A link records its source as a file of the snapshot, together with its name. `replaced_sources` in `undo/src/rollback/audit.rs` stops the run if another file has that name, but not if it is empty.

**Fix.** After a power cut, `removed_sources` stops the run if that name is empty, the job has no record of changing it, and the snapshot's list of outputs does not have it. That list tells an input from a settled output, which an archiver may take.

**B2551.** With `--if-taken redo` the rollback puts such an input back, and the replay then hid it for as long as the lost work had missed it. The findings of the loss now name it, and it is shown as it is.

**Tests.** `fixed/b2550_removed_input_that_the_job_has_linked_comes_back.py`, and `a_removed_input_that_the_rollback_has_put_back_is_there_for_all_of_the_redone_work`.
