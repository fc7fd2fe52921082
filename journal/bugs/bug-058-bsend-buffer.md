# B58: `MPI_Bsend` never got its buffer back

**How it showed.** A rank that made no other MPI call got `MPI_ERR_BUFFER`, although every message had been received.

**Cause.** `pml/cm` frees the room when it hears of the completion, which takes a poll.

**Fix.** A buffered send that finds no room polls until there is some, for up to 10 s. One poll would not do: after a
restore, earlier messages wait for their link.

**Test.** `a_rank_that_only_makes_buffered_sends_gets_its_buffer_back` in `mpis.rs`, for each MPI.

**Cost.** One more allocation in the attached buffer for each buffered send. A buffer that really is too small is
reported 10 s later.

**Found by** the review of the ranks, at 493d1ef.
