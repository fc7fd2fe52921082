/* The corners, with the standard's own interface.
 * build with: -mpi-abi */
/* That has no handles for Fortran, which only another corner needs. */
#define MPI_Message_c2f(message) 0
#include "corners.c"
