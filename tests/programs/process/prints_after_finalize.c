/* Is done with MPI, and then prints until a signal ends it. */
#include <mpi.h>
#include <stdio.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Finalize();
    for (long row = 0;; row++) printf("%ld\n", row);
}
