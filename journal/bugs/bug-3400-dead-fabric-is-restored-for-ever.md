# B3400: A dead fabric is restored for ever (fixed)

**Found by** independent testing of failures of machines and networks.

**How it showed.** With `--fabric`, the fast network failed for good while TCP worked. The job was restored every 21 s, made no step, and looked healthy.

**Cause.** Snapshots committed in between, since nothing was in flight, and each commit cleared the count of failed restores.

**Fix.** The fabric's failures have a count of their own, which only two quiet minutes clear. The sixteenth stops the job with 65. Asking whether messages have moved since the
restore was dropped, since some jobs send none for hours. The count is not in the ledger.

**Test.** `a_dead_fabric_stops_the_job_although_snapshots_commit_in_between`.
