# B2547: Lines came twice after a script had rotated a log and the job had packed its successor (fixed)

**Found by** independent testing of scripts beside a job.

**How it showed.** The lost work appended to a log, and a script rotated it with `mv log log.1; : >log`. The lost work then compressed or renamed the new log. After the loss its lines were in both files, and the job ended with 0.

**Cause.** The job's own removal of the name excused that its file was no longer there. The record of the name had the script's empty file, which the rollback took for the snapshot's.

**Fix.** The run stops if the job has written a file under a name, and its first call on that name has found another (`replaced_outputs` in `undo/src/rollback/audit.rs`).

**Test.** `a_rotated_log_counts_as_taken_although_the_job_has_then_removed_or_renamed_its_successor`.
