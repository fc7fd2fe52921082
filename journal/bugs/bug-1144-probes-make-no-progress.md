# B1144: On Open MPI 5 a loop of probes made no progress (fixed)

**Found by** independent testing of the rank.

**How it showed.** With no failure. A rank that waited in a loop of `MPI_Iprobe` never answered a synchronous send, advanced a collective or served its window, so the job hung.

**Cause.** A probe's answer goes into a backlog, and the queue was not polled while that had anything. Open MPI 5 reads the queue once for each probe.

**Fix.** After two probes with no poll between them, the next read polls first. That holds for probes that find their message too.

**Options.** A poll inside each probe would run outside the MPI's own lock on the queue. It would also double the count of vain polls on the other MPIs, by which a rank goes to sleep.

**Cost.** One store for each poll. It was not timed.

**Test.** `a_rank_that_only_probes_serves_the_others`, on each MPI at both thread levels.
