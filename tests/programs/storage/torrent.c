/* Rank 0 sends rank 1 one message of 400 MB, which is asked for at the cue "ask" and moves at the cue "send".
 * Other ranks only wait. */
#include "cues.h"

#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { WORDS = 50 << 20, STRIDE = 1 << 13 };

int main(int argc, char **argv) {
    int rank, is_done;
    MPI_Request request;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    setvbuf(stdout, NULL, _IOLBF, 0);
    long *words = calloc(WORDS, sizeof *words), wrong = 0;
    if (rank == 0) {
        for (long i = 0; i < WORDS; i += STRIDE) words[i] = i;
        MPI_Isend(words, WORDS, MPI_LONG, 1, 0, MPI_COMM_WORLD, &request);
        await_cue("send");
        MPI_Wait(&request, MPI_STATUS_IGNORE);
    } else if (rank == 1) {
        MPI_Probe(0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        puts("offered");
        await_cue("ask");
        MPI_Irecv(words, WORDS, MPI_LONG, 0, 0, MPI_COMM_WORLD, &request);
        MPI_Test(&request, &is_done, MPI_STATUS_IGNORE);
        puts("asked");
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        for (long i = 0; i < WORDS; i++) wrong += words[i] != (i % STRIDE ? 0 : i);
        printf("%ld wrong\n", wrong);
    }
    free(words);
    await_cue("hurry");
    MPI_Finalize();
}
