# B57: A rank that polled its own window hung

**How it showed.** With `MPI_Get` and `MPI_Win_flush` on its own window, a rank waited for ever for a peer's flag.
`mpirun` takes a second.

**Cause.** A rank serves the others' one-sided calls only when it polls, and `osc/rdma` does not poll to complete a
local access.

**Fix.** On Open MPI the four flushes, the two unlocks, `MPI_Rget` and `MPI_Rget_accumulate` poll first.

**Test.** `a_rank_may_wait_for_a_flag_in_its_own_window` in `mpis.rs`: five ways of waiting, at both thread levels.

**Cost.** One poll for each of those calls.

**MPICH** hung in a loop of `MPI_Rget` or `MPI_Win_sync` on the rank's own window, as it does in a plain run across a network.
These calls now poll there too, by `MPIX_Stream_progress`, and `MPI_Win_sync` is one of them on every MPI. The test is
`on_mpich_too_a_rank_may_wait_for_a_flag_in_its_own_window_in_every_way`. An MPI without that call is left as it was.

**Found by** the review of the ranks, at 493d1ef.
