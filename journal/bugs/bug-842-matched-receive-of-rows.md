# B842: On MPICH, a matched receive into whole rows crashed

**How it showed.** With no failure: on a communicator of the program's own, `MPI_Mrecv` of a message that `MPI_Mprobe` had taken from any source died of signal 11,
if its datatype was one block with gaps at its ends. The job ended with 139.

**Cause.** For such a datatype MPICH lets libfabric receive in place, and on that path it looks the sender up in a table that does not exist. Plain MPICH does so too, across a network.

**Fix.** `MPIR_CVAR_CH4_OFI_ENABLE_PT2PT_NOPACK=0` keeps it off that path.

**Test.** `a_message_matched_from_any_source_may_go_into_whole_rows` in `mpis.rs`, for each MPI.

**Cost.** One more copy at each end for such a datatype, as for any other that has gaps.

**Found by** an independent tester.
