# B2102: `cutline suspend` says "suspended" of a job that has ended (fixed)

**Found by** a stress test.

**How it showed.** The ranks ran on while the snapshot was archived, and finished. The command said "suspended at snapshot N". Whoever resumed ran the whole job again.

**Cause.** The command took any end after a newer commit for the suspension.

**Fix.** It goes by the record, which must say that the job is suspended, or must be that of a later run of the same job. Otherwise it returns 2, and says whether the job has finished, failed or only stopped.

**Option.** The coordinator could hold the job's end back and suspend it all the same. That would throw finished work away.

**Test.** `suspend_says_so_if_the_job_finishes_while_its_snapshot_is_archived`.
