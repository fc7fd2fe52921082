# B906: On MPICH, a long fetch of pairs lost its end

**How it showed.** With no failure: of 1,999 `MPI_DOUBLE_INT` that a rank fetched from its own window with `MPI_Get_accumulate`, the last 638 did not come, and no error did. Plain MPICH does that for a neighbour's window instead. From another rank's window it took over 100 KiB.

**Cause.** The answer comes in pieces of 16 or 100 KiB, and MPICH gives up where one ends within a pair. `MPIR_CVAR_NOLOCAL=1` did not help.

**Fix.** Such a call of over 16,000 bytes, or 102,000 from another rank, is refused with 2 (`errata/long_pairs.rs`). `MPI_Rget_accumulate` already ends the job with MPICH's own error. `MPI_Get_accumulate_c` and an MPICH before 4.0 are not checked.

**Test.** `mpich_is_refused_a_long_fetch_only_if_it_is_of_pairs` in `mpis.rs`.

**Cost.** One more call within each `MPI_Get_accumulate`, and a few for a long one.

**Found by** the test for [B843](bug-843-window-of-pairs.md), when it was tried on MPICH.
