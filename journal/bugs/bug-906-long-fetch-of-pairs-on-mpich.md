# B906: On MPICH, a long fetch of pairs lost its end

**How it showed.** With no failure: of 1,999 `MPI_DOUBLE_INT` that a rank fetched from its own window with `MPI_Get_accumulate`, the last 638 did not come, and no error did. Plain MPICH does that for a neighbour's window instead. From another rank's window it took over 100 KiB.

**Cause.** The answer comes in pieces of 16 or 100 KiB, and MPICH gives up where one ends within a pair. `MPIR_CVAR_NOLOCAL=1` did not help.

**Fix.** At first such a call was refused. Since [B940](bug-940-long-put-of-structures-on-mpich.md) the answer is received as bytes, and is right.

**Test.** `on_mpich_a_long_fetch_arrives_whole_even_if_it_is_of_pairs` in `mpis.rs`.

**Cost.** As for B940.

**Found by** the test for [B843](bug-843-window-of-pairs.md), when it was tried on MPICH.
