# B808: Redone work read inputs that somebody had exchanged after the rollback

**How it showed.** A model renames each input to one name and reads it there. After a loss the rollback put them back, and somebody exchanged two of them before the redone work had come to them.
That read them in the new order, and ended with 0. So it did if each was given the name of the one before.

**Cause.** The fix of [B136](bug-136-own-rotated-files-stop-the-run.md). Under a name that the job moves, any file that a rollback had put back was read as it was, since another rank may be ahead or behind.

**Fix.** The lost and the redone work both record which file each name had before its first change, and the order of the ranks has no bearing on that. So the rollback keeps the lost work's beside its logs.
A file that the redone work has found in another's place stops the run, with 65, when it is opened instead of the one that was read. A commit drops the redone work's records, so the comparison is
saved before each. Nothing is compared on another disk, or after `--from` has gone further back, where the names may rightly have other files.

**Tests.** `inputs_that_the_job_renames_and_somebody_has_exchanged_since_the_rollback_stop_the_run` and the three after it, in `redone_inputs`. The last shows that the job's own rotation still goes on through a commit.

**Cost.** One more record at a rollback, with some 20 bytes for each name that it gives back. While a file that was put back is still to be read again, each snapshot reads the records of names and syncs another such record.
They go with the logs of the lost work.

**Found by:** not recorded.
