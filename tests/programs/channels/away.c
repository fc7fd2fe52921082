/* Rank 0 starts a long send to every other rank and then stays out of MPI until the cue "return". The others
 * post their receives at the cue "receive". */
#include "cues.h"

#include <mpi.h>
#include <stdio.h>

enum { WORDS = 1 << 22 };

int main(int argc, char **argv) {
    static int words[WORDS];
    MPI_Request sending[64];
    int rank, ranks, wrong = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    setvbuf(stdout, NULL, _IOLBF, 0);

    if (rank == 0) {
        for (int at = 0; at < WORDS; at++) words[at] = at;
        for (int to = 1; to < ranks; to++) MPI_Isend(words, WORDS, MPI_INT, to, 0, MPI_COMM_WORLD, &sending[to]);
        puts("rank 0 is away");
        await_cue("return");
        MPI_Waitall(ranks - 1, sending + 1, MPI_STATUSES_IGNORE);
    } else {
        await_cue("receive");
        MPI_Recv(words, WORDS, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        for (int at = 0; at < WORDS; at++) wrong += words[at] != at;
        printf("rank %d has it, with %d wrong\n", rank, wrong);
    }
    MPI_Finalize();
}
