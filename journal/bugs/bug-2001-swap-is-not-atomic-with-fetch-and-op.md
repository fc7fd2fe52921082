# B2001: On Open MPI 5 a compare-and-swap is not atomic with a fetch-and-op (fixed)

**Found by** independent testing of the rank's runtime and MPI.

**How it showed.** Four ranks handed 4,000 tasks over through one cell, and some hundreds vanished, with exit code 0 and no fault. mpi4py's `Mutex` hung. 882756b8 has it too.

**Cause.** With the settings for B50, a fetch-and-op is a get and a put under the target's accumulate lock. A compare-and-swap took no such lock, so one that came between the two was overwritten.

**Fix.** Each new window is marked as one that may mix operations, and the swap then takes the lock (`errata/own_unit.rs`). No hint can say that, so the window's own field is set.
Open MPI's hint `acc_single_intrinsic`, and version 4 with threads, were [mended later](bug-2200-hint-makes-swaps-lockless.md).

**Cost.** A compare-and-swap also takes and releases that lock, unless the rank has the window locked exclusively. This was not timed.

**Test.** `a_compare_and_swap_is_atomic_with_a_fetch_and_op` in `tests/tests/mpi/mpis.rs`. The `Mutex` was checked by hand.
