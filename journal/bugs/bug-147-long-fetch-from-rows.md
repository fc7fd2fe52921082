# B147: A long fetching accumulate from rows with a halo sent wrong values

**How it showed.** On Open MPI 4.1, with no failure: an `MPI_Get_accumulate` with a derived target type, whose origin was
several rows that each begin at an offset, was wrong from 64 KiB on. A plain run is right. A comparison over random
datatypes found it.

**Cause.** The cure for [B50](bug-050-accumulates.md) packed the origin with `ompi_datatype_sndrcv`. That goes by pieces
of 64 KiB, and loses its place in such a type.

**Fix.** We copy the origin's blocks ourselves, from the same listing as the target's and the result's.

**Test.** `a_long_fetching_accumulate_may_come_from_rows_with_a_halo` in `mpis.rs`, for each MPI.

**Cost.** A list of the origin's blocks, for such a call.

**Open MPI 4 and 5 use that function themselves,** for a one-sided call on the rank's own window, and for a rank's own share
of a collective. It goes wrong when the last piece lies within the last row, and a plain run then has the same wrong
values. We now stand in for the function, and describe such an array to it as one element of a larger type, which it copies
rightly. So here a protected run differs from a plain one, by being right. The test is
`a_long_copy_within_a_rank_may_come_from_rows_with_a_halo`; without the fix 3,616 numbers of 20,000 were wrong.

**Found by** a comparison over random datatypes.
