# B2200, B2201: Open MPI lost atomic counts under a hint, and under `MPI_THREAD_MULTIPLE` (fixed)

**How it showed.** Four ranks added 4,000 to one cell, two by compare-and-swap and two by fetch-and-op, with no fault. With the hint `acc_single_intrinsic=true`, Open MPI 5 counted
3,220 to 3,508 (B2200). Open MPI 4 lost counts without any hint if the program asked for `MPI_THREAD_MULTIPLE`, as mpi4py does (B2201).

**Cause.** It is that of [B2001](bug-2001-swap-is-not-atomic-with-fetch-and-op.md): a swap that takes no lock is overwritten by a fetch-and-op. That fix was made for version 5 alone,
because version 4 usually makes its windows from messages. With threads it does not. And the hint turns the lock off in both versions.

**Fix.** Every window of `osc/rdma` is marked as one that mixes operations, and is made with that hint set to `false` (`errata/own_unit.rs`). A hint outranks the setting of the same name.

**What failed on the way.** The first fix set the hint in the object that Open MPI passes. In version 4 that is the program's own object, or `MPI_INFO_NULL` itself, so `MPI_Info_get`
afterwards gave `false`. Version 4 now gets a copy. Version 5 passes the window's own copy, which is changed in place.

`MPI_Win_set_info` needs no cure, since the test's counts are right when it gives the hint later. A shared window has only one rank here.

**Test.** `a_compare_and_swap_is_atomic_with_a_fetch_and_op` runs on every MPI and at both thread levels. It tries allocated, created and dynamic windows, each with no info object, an empty one,
the hint at the start and the hint later.
