# B1493: `drain` claims success if the job stops meanwhile (fixed)

**Found by** independent testing of the operator's tools.

**How it showed.** The job was suspended while a drain waited for its snapshot. `drain` returned 0 and said "is drained", and the resume put the ranks back on that machine.

**Cause.** Once the run had ended, any newer commit counted as the answer to any request.

**Fix.** `drain` and `prune` fail unless the running job has granted them. It costs nothing.

**Test.** `a_drain_fails_if_the_job_stops_before_the_ranks_have_moved`.
