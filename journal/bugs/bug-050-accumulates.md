# B50: Accumulates with a derived target type hit the wrong cells

**How it showed.** On Open MPI 4.1, with no failure: an accumulate into whole rows went to the first rows, a long
`MPI_Get_accumulate` overwrote the heap, and under `MPI_THREAD_MULTIPLE` a fetch gave garbage.

**Cause.** `osc/pt2pt` applies a contiguous type at its lower bound and not where its data begins, and its long fetching
accumulate mixes up the packed and the laid-out form. `osc/rdma` unpacks a short fetch from beyond its buffer.

**Fix.** `osc_rdma_network_max_amo=0` keeps `osc/rdma` off that path. For `osc/pt2pt`, each window's table of calls is
changed: the target type is resized so that both bounds agree, and a long fetch is made in parts that each fit one
fragment.

**Test.** `accumulates_reach_the_cells_that_their_datatypes_name` in `mpis.rs`: 400 random cases for each rank, thread
level and MPI, through a node's loss. They are checked against a copy kept by hand, because a plain run of 4.1.4 fails
them too.

**Cost.** One datatype is made and freed for each call whose target type has such a bound, and two for each 4 KiB of a
long fetch. A long `MPI_Rget_accumulate` with a derived target type waits for all but its last part. For elements
with gaps, see [B843](bug-843-window-of-pairs.md). Under `osc/rdma` a short accumulate is one read and one write, not one
exchange for each element.

**Found by** the review of the ranks, at 493d1ef.
