/* A child appends to a file at each step. Its lines are doubled after a loss if it runs without cutline's library. */
#include "cues.h"
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
    int rank;
    char line[64];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 1; step <= 200; step++) {
        sprintf(line, "echo %d >>child.log", step);
        if (rank == 0 && system(line)) return 1;
        for (int i = 0; i < 25; i++) pace();
        MPI_Barrier(MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
