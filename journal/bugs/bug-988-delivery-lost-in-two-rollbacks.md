# B988: A delivery is skipped after a rollback to a newer commit and one to an older (fixed)

**How it showed.** A script delivers `forcing` before each step, and the model reads and removes it. With a commit between two deliveries, `--step-back`
gave `1 2 none` for `1 2 3`, with exit code 0. So did `--from` after a loss. `--from` alone did not.

**Cause.** A rollback stores its findings beside the logs that it keeps, among them which files were deliveries under a name that the job had emptied.
That depends on the target. Seen from commit 2, the second file is the first under its name, and is put back. Seen from commit 1 it is a delivery, and is removed.
The second rollback knew that, but stored it only beside the logs that it kept itself. Redone work notes no reads, so the only note of the second file
was in the first loss's log, with the first findings. They said that the job had moved the name, so an empty name passed for another rank being behind.

**Fix.** Findings name their target. A rollback to an older one stores revised findings beside each earlier log (`reads/older.rs`). The job then does what it does after one
rollback: it gets a small delivery again, and otherwise stops with 65.

**Options.** Merging all findings would also excuse more names as the job's own, so only the deliveries are merged. Overwriting the first findings would move
their time, which is the time of the rollback, and is not atomic for a symbolic link. The last `undone` mark could tell that a rollback goes further back, but an interrupted one leaves none.

**A wrong guess.** A file that was put back, and that the redone work had not taken yet, was expected to be set aside. It is removed and delivered again like one that was taken.

**Left as it is.** As after one rollback, a delivery that the lost work had itself deleted is not put back at a stop. A look between the read and the removal stops the run without need.

**Test.** `a_delivery_that_one_rollback_has_put_back_is_not_skipped_after_another_to_an_older_commit`.
