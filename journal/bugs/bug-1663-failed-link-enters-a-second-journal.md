# B1663: A hard link that fails between two own disks makes the job's file a stranger's (fixed)

**Found by** the random program of `tests/generated/wander.py`, seed 95.

**How it showed.** The job tried to link its new file from one `--local` directory into another, got `EXDEV`, and changed the file. The next rollback set it aside as "written from outside the job", and stopped with 65.

**Cause.** The link was recorded before it failed. So the file came into the second directory's journal, which has no notes of its writes.

**Fix.** A link between two mounts fails before any record. That costs nothing. Before Linux 5.8 the kernel does not name the mount, and the stop remains.

**Test.** `b1663_failed_link_enters_a_second_journal.py`.
