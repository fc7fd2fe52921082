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

**Left open.** An `MPI_Isend` that is never waited for keeps its request. MPICH keeps the target datatype of each
`MPI_Get`, as it does in a plain run across a network. Open MPI 5 loses 1.4 KB for each communicator and 3.5 KB for each
window that is made and freed. That is its `han` component, which a run on one machine does not use: with
`OMPI_MCA_coll=^han` nothing is lost.
