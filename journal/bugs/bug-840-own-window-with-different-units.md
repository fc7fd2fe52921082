# B840: A one-sided call on a rank's own window went to the wrong cell

**How it showed.** On Open MPI 5, or on 4 under `MPI_THREAD_MULTIPLE`, with no failure: where the ranks gave different displacement units, a rank's `MPI_Put` into its
own window went to the first cell, and the job ended with 0. It is a common idiom: the root exposes a table of doubles, and the others nothing, with a unit of 1.

**Cause.** Under cutline each rank is alone on its node. `osc/rdma` then fills in the size of the rank's own window, but not its unit, and goes by whatever that memory held.

**Fix.** Once a window is made, cutline fills in the unit (`errata/own_unit.rs`).

**Test.** `each_rank_may_have_its_own_displacement_unit` in `mpis.rs`, for each MPI and thread level.

**Cost.** Some hundred system calls for each window that is made.

**Found by** an independent tester.
