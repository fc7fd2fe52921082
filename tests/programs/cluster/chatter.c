/* chatter [EXIT_CODE]: each step, every rank sends every rank a burst of messages, from a word to 8 KB long,
 * and leaves them in flight while it sleeps. A message that is lost, doubled or overtaken changes every
 * later line of the logs. */
#include "cues.h"

#include <inttypes.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { STEPS = 6000, BURST = 6, WORDS_MAX = 1024 };

static int words_in(int message) { return 1 << 2 * message; }

int main(int argc, char **argv) {
    int rank, ranks;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    setvbuf(stdout, NULL, _IOLBF, 0);
    char name[32];
    snprintf(name, sizeof name, "log.%d", rank);
    FILE *log = fopen(name, "a");
    setvbuf(log, NULL, _IOLBF, 0);

    static uint64_t out[BURST][WORDS_MAX], in[WORDS_MAX];
    MPI_Request *sends = calloc(ranks * BURST, sizeof *sends);
    uint64_t digest = rank;
    for (int step = 1; step <= STEPS; step++) {
        for (int m = 0; m < BURST; m++) {
            for (int w = 0; w < words_in(m); w++) out[m][w] = digest + m * WORDS_MAX + w;
            for (int to = 0; to < ranks; to++)
                MPI_Isend(out[m], words_in(m), MPI_UINT64_T, to, 0, MPI_COMM_WORLD, &sends[m * ranks + to]);
        }
        pace();
        for (int from = 0; from < ranks; from++)
            for (int m = 0; m < BURST; m++) {
                MPI_Recv(in, words_in(m), MPI_UINT64_T, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
                for (int w = 0; w < words_in(m); w++) digest = (digest ^ digest >> 29) * 6364136223846793005u + in[w];
            }
        MPI_Waitall(ranks * BURST, sends, MPI_STATUSES_IGNORE);
        if (step % 10) continue;
        fprintf(log, "%d %016" PRIx64 "\n", step, digest);
        if (rank == 0) printf("step %d: %016" PRIx64 "\n", step, digest);
    }
    MPI_Finalize();
    return argc > 1 ? atoi(argv[1]) : 0;
}
