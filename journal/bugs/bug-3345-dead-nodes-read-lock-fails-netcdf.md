# B3345: On NFS 3, a dead node's read lock made the job's next `nc_create` fail (fixed)

**Found by** independent testing on Linux's NFS.

**How it showed.** A node died while it read a netCDF-4 restart file. The job later emptied that file, could not lock it, and ended with the model's error code.

**Cause.** The server keeps a lock for as long as its client stays away, and locks left no record.

**Fix.** A process notes each file that it locks on a server, if that has changed since the job began. A rollback gives a new inode to each such output that still has a read lock on the whole file. An input is never copied, and an exclusive lock is left alone, since it may be another program's (B1324).

**Test.** `a_read_lock_that_outlives_the_job_is_left_behind_on_its_output_and_stays_on_an_input`, and `ranks_replace_and_remove_what_the_other_uses_and_holds`, in `make test-nfs`.
