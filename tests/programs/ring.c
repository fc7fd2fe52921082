/* ring [STEPS]: each step, every rank stirs a megabyte of memory with what its neighbour sent, and appends
 * the result to a log of its own. Rank 0 prints progress. Messages are in flight during every pause. */
#include "cues.h"

#include <inttypes.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { WORDS = 1 << 17, STRIDE = 512 };
static uint64_t memory[WORDS];

static uint64_t stir(uint64_t value) {
    for (int i = 0; i < WORDS; i += STRIDE) value = memory[i] = (memory[i] + value) * 6364136223846793005u + 1;
    return value;
}

int main(int argc, char **argv) {
    int rank, ranks, steps = argc > 1 ? atoi(argv[1]) : 3000;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    setvbuf(stdout, NULL, _IOLBF, 0);
    char name[32];
    snprintf(name, sizeof name, "log.%d", rank);
    FILE *log = fopen(name, "a");
    setvbuf(log, NULL, _IOLBF, 0);

    uint64_t mine = rank, theirs, total = 0;
    for (int step = 1; step <= steps; step++) {
        MPI_Request sending;
        MPI_Isend(&mine, 1, MPI_UINT64_T, (rank + 1) % ranks, 0, MPI_COMM_WORLD, &sending);
        pace();
        MPI_Recv(&theirs, 1, MPI_UINT64_T, (rank + ranks - 1) % ranks, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Wait(&sending, MPI_STATUS_IGNORE);
        mine = stir(theirs);
        fprintf(log, "%d %016" PRIx64 "\n", step, mine);
        if (rank == 0) printf("step %d: %016" PRIx64 "\n", step, mine);
    }
    MPI_Reduce(&mine, &total, 1, MPI_UINT64_T, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank == 0) printf("total %016" PRIx64 "\n", total);
    MPI_Finalize();
}
