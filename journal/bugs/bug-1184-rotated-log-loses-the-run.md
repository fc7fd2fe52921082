# B1184: After a log's rotation, a loss left only `--fresh`

**Found by** an independent review of the known bugs.

**How it showed.** A model had its log open without `O_APPEND`, as every Fortran unit is. `copytruncate` emptied it, a node was lost, and every command stopped with 65.

**Cause.** The bytes that the log had at the snapshot were gone, and nothing let the user say that the job could do without them.

**Fix.** The message names `--exclude PATH`. With that the rollback undoes the job's own changes in whatever is left of the file, and what is gone reads as zeros, as it does in a plain run. A file that has been removed stays so.
This is also the way on after [B424](bug-424-edit-before-the-large-copy.md) and [B123](bug-123-file-removed-during-a-restore.md).

**Not chosen.** Going on unasked: a history file that a script has emptied makes the same calls, and would end with zeros for its start. Leaving the excluded file as it is would keep the lost work's bytes.

**Cost.** None. The run still stops once.

**Tests.** `a_file_that_cannot_be_brought_back_may_be_excluded_and_still_loses_the_lost_works_bytes`, and `b1184_copytruncate_loses_the_run.py`.
