# B3206: On MooseFS, a rollback left the older restart file looking the newest (fixed)

**Found by** independent testing on MooseFS.

**How it showed.** After one loss, `ls -t` picked the wrong restart file, and the job returned 0.

**Cause.** The writer's client reported the time of a write seconds after the close, when the rollback had repaired the file in place.

**Fix.** Where a server's times may lag and it does not evict clients, every file that the lost work has written gets a new inode. That costs a copy of each.

**Test.** `the_time_that_a_client_reports_late_does_not_reach_the_restored_file`.
