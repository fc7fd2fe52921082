/* Both ranks test for a message that nobody sends. Rank 1 does nothing else. Rank 0 works in between until it is cued, and
 * then naps instead. */
#include "cues.h"

#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, word, is_done = 0;
    MPI_Request request;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Irecv(&word, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &request);
    if (rank == 0) puts("working"), fflush(stdout);
    while (rank == 0 && !cued("wait")) {
        for (volatile int turn = 0; turn < 1000000; turn++) {}
        MPI_Test(&request, &is_done, MPI_STATUS_IGNORE);
    }
    while (!is_done) {
        MPI_Test(&request, &is_done, MPI_STATUS_IGNORE);
        if (rank == 0) usleep(1000);
    }
}
