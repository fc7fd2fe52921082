# B986: Mixed Fortran passes the check for a swapped MPI (open)

**How it showed.** By reading. The bundled MPIs give 1 for `.true.`, and Intel's and NVIDIA's compilers use -1. A file counts as gfortran's if it uses
gfortran's runtime, which a file with code from both compilers does too.

**Narrowed.** A file that also names Intel's or NVIDIA's runtime is refused. That was tried with made-up symbols, and with no real compiler of theirs.

**Left open.** A stripped file with that runtime linked in has no such names, and neither has code that never calls it. The compilers' notes in `.comment` would tell more.
