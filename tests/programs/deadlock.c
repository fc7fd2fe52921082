/* Rank 0 keeps the others waiting until it is cued. Then it waits too, for a message that nobody sends. */
#include "cues.h"

#include <mpi.h>
#include <stdio.h>

int main(int argc, char **argv) {
    int rank, word;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) puts("working"), fflush(stdout), await_cue("wait");
    if (rank < 2) MPI_Recv(&word, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Finalize();
}
