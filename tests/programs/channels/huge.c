/* Rank 0 sends rank 1 one message of more than 2 GiB, again and again until the cue "stop". Rank 1 checks
 * every word of every one. Most are zero, so that snapshots are small, but every frame on the way holds one
 * that says where it belongs and in which round. */
#include "cues.h"

#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

#ifndef WORDS
enum { WORDS = (1 << 28) + 54321, LANDMARK = 1 << 13 };
#endif

static uint64_t word(long at, int round) {
    return at % LANDMARK == 0 || at == WORDS - 1 ? at << 20 | (round + 1) : 0;
}

int main(int argc, char **argv) {
    int rank, stop = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    uint64_t *words = calloc(WORDS, sizeof *words);

    for (int round = 0; !stop; round++) {
        if (rank == 0) {
            for (long at = 0; at < WORDS; at += LANDMARK) words[at] = word(at, round);
            words[WORDS - 1] = word(WORDS - 1, round);
            MPI_Send(words, WORDS, MPI_UINT64_T, 1, 0, MPI_COMM_WORLD);
            if (round == 0) puts("one has been sent"), fflush(stdout);
        } else {
            MPI_Recv(words, WORDS, MPI_UINT64_T, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            for (long at = 0; at < WORDS; at++)
                if (words[at] != word(at, round)) MPI_Abort(MPI_COMM_WORLD, 3);
            stop = cued("stop");
        }
        MPI_Bcast(&stop, 1, MPI_INT, 1, MPI_COMM_WORLD);
    }
    if (rank == 0) puts("all were right");
    MPI_Finalize();
}
