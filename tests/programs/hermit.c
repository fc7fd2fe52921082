/* Rank 1 computes until the cue "return" and calls no MPI meanwhile, though a message is waiting for it. */
#include "cues.h"

#include <mpi.h>
#include <stdio.h>

int main(int argc, char **argv) {
    int rank, letter = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    setvbuf(stdout, NULL, _IOLBF, 0);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
        letter = 42;
        MPI_Ssend(&letter, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
    } else {
        puts("computing");
        while (!cued("return"))
            for (volatile long i = 0; i < 10000000; i++) {}
        MPI_Recv(&letter, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        printf("received %d\n", letter);
    }
    MPI_Finalize();
}
