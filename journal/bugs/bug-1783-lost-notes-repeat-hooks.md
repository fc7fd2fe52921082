# B1783: job.sbatch repeated finished hooks if its empty notes had been tidied away (fixed)

**Found by** independent testing of the operator's tools.

**How it showed.** After `find -empty -delete` and a requeue, the first `AFTER` ran again and overwrote the first year's result. The job was COMPLETED.

**Cause.** A note was an empty file, and one that was absent meant "not yet".

**Fix.** A note has one byte. Any trace of a later part of the chain shows that the earlier ones are done.

**Cost.** Removing a note by hand repeats only the chain's last part.

**Test.** `the_job_script_runs_each_of_three_segments_once_through_requeues_and_leaves_no_directories` removes all of them.
