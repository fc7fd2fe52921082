# B940: On MPICH, a long put or get of structures lost its end

**How it showed.** With no failure: of 5,000 `struct { double place[3]; int id; }` in an `MPI_Put` or `MPI_Get` on another rank's window, the last 1,343 did not arrive. The job ended with 0.

**Cause.** MPICH unpacks a long active message in pieces of 100 KiB, and gives up where one ends within an element, as in [B906](bug-906-long-fetch-of-pairs-on-mpich.md).
Plain MPICH does so too, over libfabric between machines.

**Fix.** If over 16,000 bytes are to be received with a datatype whose elements are not all of one size of 1, 2, 4, 8 or 16 bytes, MPICH is given one of the same layout that is made of bytes (`errata/long_structures.rs`).
That covers puts, gets, fetching accumulates, their forms with a request or a large count, and `MPI_Precv_init`, in `libmpi` and in `libmpi_abi`. It replaces B906's refusal.
It needs `MPIX_Type_iov`. An MPICH without that is refused such transfers ([B960](bug-960-mpich-4-0-is-no-longer-refused.md)). Intel MPI is left as it was, and has not been tried.
mpi4py calls the forms with a large count as soon as anybody exports them, so where the MPI has none they go on to the older call.

`MPIR_CVAR_CH4_IOV_DENSITY_MIN=0` cures it too, but reads every datatype block by block: a put of a million strided doubles took 4.5 s and 1.5 GB, for 0.05 s and 38 MB.

**Test.** `on_mpich_long_transfers_of_structures_with_gaps_arrive_whole` in `mpis.rs`. Some 350 random datatypes were also compared with `MPI_Unpack`, once.

**Cost.** One more call within each of those calls, and a look at the datatype of a long one. For structures, a datatype is made each time, with an entry for each block.
On a busy machine, a put of a million structures took 0.09 s by count, and 0.19 s and 30 MB more as one datatype. The padding within a `long double` of such a structure is copied too.
Where the MPI has no large counts or no `MPI_Precv_init`, mpi4py's use of either now ends the job with 2, and not with an exception.

**Found by** an independent tester.
