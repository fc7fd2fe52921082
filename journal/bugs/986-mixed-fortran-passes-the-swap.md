# B986: Mixed Fortran passes the check for a swapped MPI (fixed)

**How it showed.** By reading. The bundled MPIs give 1 for `.true.`, and Intel's and NVIDIA's compilers use -1. A file counted as gfortran's if it used
gfortran's runtime, which a file with code from both compilers does too.

**What failed.** Refusing a file that also names Intel's or NVIDIA's runtime. A stripped file has no such names, and neither has code that never calls that runtime.
The compilers' notes in `.comment` can be stripped as well. No look at the program can be a proof.

**Fix.** The question was the wrong one. A swap changes the meaning of a `LOGICAL` only if the two *MPIs* differ on it, and an MPI is built for one Fortran compiler.
So the site's MPI must export a name that only gfortran gives to its modules' `TYPE(MPI_Comm)`, with the size of a 4-byte `INTEGER`, and Open MPI's `MPI_REAL` must have 4 bytes.
A program that misreads a `LOGICAL` then does so under `mpirun` too. This also refuses an MPI that was built with 8-byte defaults, which the old check let through.

**Cost.** A C program is refused too if its MPI has another compiler's bindings, since it may pass `MPI_LOGICAL` on behalf of Fortran.

**Test.** `only_an_mpi_for_gfortrans_default_types_is_swapped_whatever_the_program_shows`, with made-up libraries, and the swapped rows of the matrix. No MPI of Intel's or NVIDIA's compiler was tried.
