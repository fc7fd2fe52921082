# B56: Memory was lost with each message

**How it showed.** On Open MPI: 106 bytes for each `MPI_Mrecv`, which is how mpi4py receives, and the whole buffer for
an empty or a cancelled receive into a datatype with gaps. On version 4, the datatype of each `MPI_Get` and `MPI_Bsend`.

**Cause.** `mtl/ofi` never returns a message's handle, and frees its buffer only after unpacking something. `osc/pt2pt`
and `pml/cm` keep references to datatypes.

**Fix.** The handle is pushed back onto Open MPI's free list, unless the release has done so. The buffer is freed before
the completion is handed over. The references are given back. A truncated receive lost its buffer too, and its tag, and
left an `MPI_Ssend` waiting for ever: it now goes the way of a success, and the error is put in at its end.

**Test.** `no_memory_is_lost_with_each_message` and `a_truncated_message_is_reported_and_its_sender_goes_on` in
`mpis.rs`, for each MPI.

**Cost.** One atomic exchange for each matched receive, and one comparison for any other.

**Open MPI 5 lost 1.4 KB for each communicator,** in its `han` component. With each rank alone on its node, that only ever
handed the calls on, so it is switched off. The test is `open_mpi_5_loses_no_memory_with_each_communicator`.

**35 KB were lost for each window.** `osc/rdma`, which is version 5's and that of version 4 under `MPI_THREAD_MULTIPLE`, takes a buffer of 32 KiB for a window's short transfers, and
`MPI_Win_free` never gave it back. Its structures have no installed header, and their layout differs between releases. So the buffer is recognised by the name of its class and by its
pointer back to the window's module, and is pushed onto its free list after the window has gone (`errata/window_buffers.rs`). If anything is not as expected, nothing is done. That costs
about a hundred system calls for each `MPI_Win_free`. The test is `no_memory_is_lost_with_each_window`, for each MPI and at both thread levels.

An `MPI_Isend` that is never waited for keeps its request, and MPICH keeps the target datatype of each `MPI_Get`, as they do in a plain run across a network.

**Found by** the review of the ranks, at 493d1ef.
