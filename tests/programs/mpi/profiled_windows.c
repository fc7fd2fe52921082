/* A profiling library, which passes a call on under its other name.
 * build with: -shared -fPIC */
#include <mpi.h>

int MPI_Win_create(void *base, MPI_Aint size, int unit, MPI_Info info, MPI_Comm communicator, MPI_Win *window) {
    return PMPI_Win_create(base, size, unit, info, communicator, window);
}
