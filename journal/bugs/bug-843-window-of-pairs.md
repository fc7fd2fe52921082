# B843: One-sided accumulates of `MPI_DOUBLE_INT` and its like were garbled

**How it showed.** On Open MPI 4 below `MPI_THREAD_MULTIPLE`, with no failure: an `MPI_Get_accumulate` of two such pairs with `MPI_MAXLOC` left the second wrong, and the job ended with 0. Longer calls overwrote the heap, and one plain pair ended the job with 255.

**Cause.** These pairs have a gap. `osc/pt2pt` mixes up their packed and their laid-out form, and aborts if the target's type is the predefined one.

**Fix.** Such a call is made pair by pair, each as a derived type. For one pair the two forms are the same if the gap is at the end. `MPI_SHORT_INT` has it in the middle, and is refused with 2.

**Test.** `open_mpi_4_accumulates_pairs_that_have_gaps_or_refuses_them` in `mpis.rs`: five calls, three operations and three lengths, on the rank's own window and on another's.

**Cost.** Two datatypes and one call for each pair.

**Not ours.** `osc/rdma` garbles short arrays of such pairs, and most calls with `MPI_SHORT_INT`. It does so in a plain run too: on 5.0.11 the same 42 of the test's cases were wrong with cutline and without.

**Found by** an independent tester.
