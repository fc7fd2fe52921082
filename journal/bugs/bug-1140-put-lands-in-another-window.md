# B1140: On MPICH a put landed in another window (fixed)

**Found by** independent testing of the rank, as were B1146 and B1147 below.

**How it showed.** With no failure. A helper made a window on a duplicate of a communicator, and freed the duplicate. Called twice, it gave two windows that shared their puts, with exit code 0.

**Cause.** Before 5.0.3 MPICH numbers a window by its communicator, whose number is used again. Under cutline every one-sided call is a message that goes by that number.
The bundle had 5.0.2, while the tests asked for `5.0.*` and had moved on to 5.0.3.

**Fix.** `packaging/mpi-versions.sh` pins each version for both, and MPICH's is 5.0.3. On any other MPI of that family a window is made on a communicator of its own, which is kept until the window is freed (`errata/window_numbers.rs`).

**Options.** A duplicate would run the program's callbacks for attributes, so the communicator is a split. Holding a reference to the program's own would delay those callbacks.

**Cost.** On those MPIs, one more collective call and one more communicator for each window. So a program can have half as many windows at once.

**B1374.** Behind a profiling library the call passes us twice, and the first fix gave only one of the two communicators back. An independent attack on the fix found that. Its test is `a_profiling_library_makes_no_window_keep_a_communicator`.

**Test.** `on_mpich_a_window_may_outlast_its_communicator`, on 4.0.3 and 5.0.3.

## B1147: the swapped MPICH aborted on structures that a rank sent to itself

That is a bug of 5.0.2 too, and the new pin mends it. A site's own older MPICH with libfabric was not tried. The test is `on_the_bundled_version_of_mpich_a_rank_may_send_itself_many_structures`.

## B1146: it lacked `MPI_UNWEIGHTED` of `mpi_f08`

The bindings of MPICH 4.0 define two variables and leave their values to the C library. `packaging/mpich_compat.c` now fills them in. The test is the matrix's row `mpich-4.0.2-debian-ucx-f08`, which CI runs.
