# B1320: On Intel MPI, waiting for a flag with `MPI_Win_sync` hung (fixed)

**Found by** independent testing of the clients.

**How it showed.** With no failure. A rank looped on `MPI_Win_sync` and a flag in its window, as the manual advises, and never served the other rank's accumulate.

**Cause.** We poll before such a call, by `opal_progress` or `MPIX_Stream_progress`. Intel MPI has neither, and nor has MPICH before 4.1.

**Fix.** There we probe for a message from the rank to itself, which polls if it finds none.

**What failed on the way.** A probe on `MPI_COMM_SELF` cured Intel MPI, but MPICH 4.0 does not poll for that one.
The first fix also crashed under the standard interface, whose handles differ (B1370, found by an independent attack on it; `a_window_is_served_under_the_standard_interface_too`).

**Cost.** One probe for each flush, unlock or sync on those MPIs.

**Test.** `an_mpich_with_no_call_that_only_polls_serves_its_window_too`.
