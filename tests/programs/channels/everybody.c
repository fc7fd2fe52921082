/* Every rank sends to every other, round after round until the cue "stop", and checks what it gets. */
#include "cues.h"

#include <mpi.h>
#include <stdio.h>

enum { RANKS_MAX = 256, WORDS = 1000 };

int main(int argc, char **argv) {
    static int out[RANKS_MAX][WORDS], in[RANKS_MAX][WORDS];
    int rank, ranks, stop = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);

    for (int round = 1; !stop; round++) {
        for (int to = 0; to < ranks; to++) out[to][WORDS - 1] = (round * ranks + rank) * ranks + to;
        MPI_Alltoall(out, WORDS, MPI_INT, in, WORDS, MPI_INT, MPI_COMM_WORLD);
        for (int from = 0; from < ranks; from++)
            if (in[from][WORDS - 1] != (round * ranks + from) * ranks + rank) MPI_Abort(MPI_COMM_WORLD, 3);
        if (rank == 0 && round == 1) puts("all have met"), fflush(stdout);
        pace();
        stop = cued("stop");
        MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    MPI_Finalize();
}
