/* Each rank has 2 MB that never change and 2 MB that always do, and keeps 64 messages in flight. A wrong bit
 * in any of them changes the total. */
#include "cues.h"

#include <inttypes.h>
#include <mpi.h>
#include <stdio.h>

enum { STEPS = 9000, WORDS = 1 << 18, STRIDE = 2048, MESSAGES = 64 };
static uint64_t constant[WORDS], changing[WORDS];

static uint64_t stir(uint64_t value) { return (value ^ value >> 31) * 6364136223846793005u + 1; }

int main(int argc, char **argv) {
    int rank, ranks;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    setvbuf(stdout, NULL, _IOLBF, 0);
    uint64_t mine = rank, total, out[MESSAGES], in[MESSAGES];
    for (int i = 0; i < WORDS; i++) constant[i] = mine = stir(mine), changing[i] = ~mine;

    for (int step = 1; step <= STEPS; step++) {
        MPI_Request requests[2 * MESSAGES];
        for (int i = 0; i < MESSAGES; i++) {
            out[i] = mine + i;
            MPI_Isend(&out[i], 1, MPI_UINT64_T, (rank + 1) % ranks, 0, MPI_COMM_WORLD, &requests[i]);
        }
        pace();
        for (int i = 0; i < MESSAGES; i++)
            MPI_Irecv(&in[i], 1, MPI_UINT64_T, (rank + ranks - 1) % ranks, 0, MPI_COMM_WORLD,
                      &requests[MESSAGES + i]);
        MPI_Waitall(2 * MESSAGES, requests, MPI_STATUSES_IGNORE);
        for (int i = 0; i < MESSAGES; i++) mine = stir(mine + in[i]);
        for (int i = 0; i < WORDS; i += STRIDE) changing[i] = mine = stir(mine + changing[i]);
        if (rank == 0 && step % 10 == 0) printf("step %d: %016" PRIx64 "\n", step, mine);
    }
    for (int i = 0; i < WORDS; i++) mine = stir(mine + constant[i]) + changing[i];
    MPI_Reduce(&mine, &total, 1, MPI_UINT64_T, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank == 0) printf("total %016" PRIx64 "\n", total);
    MPI_Finalize();
}
