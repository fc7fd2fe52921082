# B905: An accumulate into many scattered cells was overtaken by the next one

**How it showed.** On Open MPI 4 below `MPI_THREAD_MULTIPLE`, with no failure: a rank replaced 5,000 scattered cells with `MPI_Accumulate`, and then one of them again. That cell kept the earlier value, and the job ended with 0.

**Cause.** If the description of the target's datatype does not fit a fragment, `osc/pt2pt` sends it apart. The target goes on with later calls until it has come.

**Fix.** Such a call is made in parts that each fit a fragment, as a long fetching one is since [B50](bug-050-accumulates.md).

**Test.** `an_accumulate_into_many_scattered_cells_is_not_overtaken` in `mpis.rs`, for each MPI and thread level.

**Cost.** Two datatypes are made for each 256 blocks or 4 KiB of such a call.

**Found by** a review of the fix for [B841](bug-841-accumulates-overtake-each-other.md).
