/* chatter [EXIT_CODE]: in each round, every rank sends every rank a burst of messages, from a word to 8 KB
 * long, and leaves them in flight while it sleeps. One that is lost, doubled, overtaken or damaged ends the
 * run. Rounds go on for as long as the test likes, and the output follows the steps alone. */
#include "cues.h"

#include <inttypes.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { STEPS = 300, ROUNDS_PER_STEP = 30, BURST = 6, WORDS_MAX = 1024, RANKS_MAX = 16 };

static int rank, ranks;

static int words_in(int message) { return 1 << 2 * message; }

static uint64_t word(int from, uint64_t round, int message, int index) {
    return ((round * RANKS_MAX + from) * BURST + message) * WORDS_MAX + index;
}

static void exchange(uint64_t round) {
    static uint64_t out[BURST][WORDS_MAX], in[WORDS_MAX];
    MPI_Request sends[BURST * RANKS_MAX];
    for (int m = 0; m < BURST; m++) {
        for (int w = 0; w < words_in(m); w++) out[m][w] = word(rank, round, m, w);
        for (int to = 0; to < ranks; to++)
            MPI_Isend(out[m], words_in(m), MPI_UINT64_T, to, 0, MPI_COMM_WORLD, &sends[m * ranks + to]);
    }
    pace();
    for (int from = 0; from < ranks; from++)
        for (int m = 0; m < BURST; m++) {
            MPI_Recv(in, words_in(m), MPI_UINT64_T, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            for (int w = 0; w < words_in(m); w++)
                if (in[w] != word(from, round, m, w)) MPI_Abort(MPI_COMM_WORLD, 99);
        }
    MPI_Waitall(BURST * ranks, sends, MPI_STATUSES_IGNORE);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    setvbuf(stdout, NULL, _IOLBF, 0);
    char name[32];
    snprintf(name, sizeof name, "log.%d", rank);
    FILE *log = fopen(name, "a");
    setvbuf(log, NULL, _IOLBF, 0);

    uint64_t digest = rank, round = 0;
    for (int step = 1; step <= STEPS; step++) {
        int rounds = cued("hurry") ? 1 : ROUNDS_PER_STEP;
        MPI_Bcast(&rounds, 1, MPI_INT, 0, MPI_COMM_WORLD);
        while (rounds--) exchange(round++);
        MPI_Allreduce(MPI_IN_PLACE, &digest, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
        digest = (digest ^ digest >> 29) * 6364136223846793005u + rank;
        fprintf(log, "%d %016" PRIx64 "\n", step, digest);
        if (rank == ranks - 1) printf("step %d: %016" PRIx64 "\n", step, digest);
    }
    MPI_Finalize();
    return argc > 1 ? atoi(argv[1]) : 0;
}
