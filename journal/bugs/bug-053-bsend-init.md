# B53: On Open MPI 5 a restarted `MPI_Bsend_init` sent too much

**How it showed.** Four starts of one request sent 20,000, 80,000, 320,000 and 1,280,000 ints, with no failure. On
version 4 the call was refused.

**Cause.** A buffered request is complete for its owner before it has left. `pml/cm` restarts such a request with its
length in bytes as its count, or packs from its own old copy.

**Fix.** On both versions the request is never used for sending. Each start makes an ordinary buffered send, and the
request is complete at once. The refusal on version 4 is gone.

**Test.** `a_persistent_buffered_send_may_be_restarted` in `mpis.rs`, for each MPI.

**Cost.** One look-up under a lock for each start, and in such a program for each send request that is freed.

**Found by** the review of Slurm, ssh and other set-ups, at 493d1ef.
