/* The same for MPI 5's standard ABI, whose handles differ.
 * build with: -mpi-abi */
#include "long_structures.c"
