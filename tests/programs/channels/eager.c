/* Counts on MPI to buffer its sends, which the standard does not promise and Open MPI over TCP does. The
 * messages lie unreceived until the cue "receive". */
#include "cues.h"

#include <mpi.h>
#include <stdio.h>

enum { SMALL_MESSAGES = 100000, LARGE_MESSAGES = 200, LARGE_WORDS = 15000, LAST = 2 };

int main(int argc, char **argv) {
    static int large[LARGE_WORDS];
    int rank, ranks, wrong = 0, all_wrong;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    int next = (rank + 1) % ranks, previous = (rank + ranks - 1) % ranks;

    for (int i = 0; i < SMALL_MESSAGES; i++) MPI_Send(&i, 1, MPI_INT, next, 0, MPI_COMM_WORLD);
    for (int i = 0; i < LARGE_MESSAGES; i++) {
        for (int at = 0; at < LARGE_WORDS; at++) large[at] = i * at;
        MPI_Send(large, LARGE_WORDS, MPI_INT, next, 1, MPI_COMM_WORLD);
    }
    MPI_Send(NULL, 0, MPI_INT, next, LAST, MPI_COMM_WORLD);
    MPI_Recv(NULL, 0, MPI_INT, previous, LAST, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) puts("all is sent"), fflush(stdout);

    await_cue("receive");
    for (int i = 0; i < LARGE_MESSAGES; i++) {
        MPI_Recv(large, LARGE_WORDS, MPI_INT, previous, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        for (int at = 0; at < LARGE_WORDS; at++) wrong += large[at] != i * at;
    }
    for (int i = 0, got; i < SMALL_MESSAGES; i++) {
        MPI_Recv(&got, 1, MPI_INT, previous, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        wrong += got != i;
    }
    MPI_Reduce(&wrong, &all_wrong, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank == 0) printf("%d wrong\n", all_wrong);
    MPI_Finalize();
}
