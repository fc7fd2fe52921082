# B986: Mixed Fortran passed the check for a swapped MPI (fixed)

**Found by** a review of the swap.

**How it showed.** The bundled MPIs give 1 for `.true.`, and Intel's and NVIDIA's compilers use -1. A file counted as gfortran's if it used
gfortran's runtime, which a file with code from both compilers does too. With a stand-in for Intel's code, a reduction gave the wrong `LOGICAL`.

**What failed.** Refusing a file that also names Intel's or NVIDIA's runtime. A stripped file has no such names, and neither has code that never calls that runtime.

**Fix.** A file with another Fortran compiler's note in `.comment` is refused too. But notes can be stripped, so no look at the program is a proof.
A swap changes the meaning of a `LOGICAL` only if the two *MPIs* differ on it. So if Fortran calls MPI, the site's MPI must export a name that only gfortran gives to
`TYPE(MPI_Comm)`, with a size of 4 bytes, and Open MPI's `MPI_REAL` must have 4 too. A program that misreads a `LOGICAL` then does so under `mpirun` as well.

**Not chosen.** e3d2a988 asked that of the MPI of a C program too, which refuses programs that 882756b8 runs correctly.

**Cost.** A Fortran program is no longer swapped from an MPI that has no modules, or was built with 8-byte defaults.

**Left.** Fortran that reaches MPI only through C, with `MPI_LOGICAL`, is not noticed. No real compiler or MPI of Intel's or NVIDIA's was tried.

**Tests.** `fortran_that_shows_only_gfortran_is_swapped_only_from_an_mpi_for_gfortrans_default_types` and `a_swap_that_cannot_be_shown_sound_is_refused_with_the_reason`, with made-up libraries.
