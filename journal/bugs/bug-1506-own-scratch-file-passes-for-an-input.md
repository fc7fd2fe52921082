# B1506: The job's own scratch file in `$TMPDIR` passes for a changed input (fixed, never released)

**Found by** independent testing of the fix of [B1168](bug-1168-temporary-files-stay-behind.md).

**How it showed.** On one machine, a job read its scratch file back in its second allocation, and wrote on. The third was refused with 2: "computed from other inputs".

**Cause.** The list of what the job has written in `$TMPDIR` lies in the journal there, and goes with it. The check of inputs allowed for that only on a cluster's own disks.

**Fix.** A restore notes that it has filled the real `$TMPDIR` from the pieces. The paths that the pieces carry then get the same allowance. Staged inputs are in no piece, and are compared as before.

**Not taken.** Treating the whole directory as an own disk would have hidden changes to staged inputs.

**Cost.** One sync for each block in such a restore.

**Test.** `a_scratch_file_that_the_job_reads_back_is_no_changed_input`.
