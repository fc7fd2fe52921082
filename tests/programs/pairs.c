/* Ranks 0 and 1 exchange messages flat out, as do 2 and 3; a slow trickle joins the pairs, but nobody waits for it
 * until the end. Rank 0 reports its progress, so a test can see that it runs while another rank is stopped. */
#include "cues.h"

#include <mpi.h>
#include <stdio.h>

enum { WORDS = 2048, ROUNDS_PER_STEP = 20, STEPS = 3000 };

int main(int argc, char **argv) {
    static unsigned long mine[WORDS], theirs[WORDS], sent[STEPS], heard[STEPS];
    static MPI_Request trickle[2 * STEPS];
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < STEPS; step++) {
        for (int round = 0; round < ROUNDS_PER_STEP; round++) {
            MPI_Sendrecv(mine, WORDS, MPI_LONG, rank ^ 1, 0, theirs, WORDS, MPI_LONG, rank ^ 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            for (int word = 0; word < WORDS; word++) mine[word] = theirs[word] * 6364136223846793005u + word + rank;
        }
        sent[step] = mine[7];
        MPI_Irecv(&heard[step], 1, MPI_LONG, rank ^ 2, 1, MPI_COMM_WORLD, &trickle[2 * step]);
        MPI_Isend(&sent[step], 1, MPI_LONG, rank ^ 2, 1, MPI_COMM_WORLD, &trickle[2 * step + 1]);
        if (rank == 0) printf("step %d: %016lx\n", step, mine[7]);
        pace();
    }
    MPI_Waitall(2 * STEPS, trickle, MPI_STATUSES_IGNORE);
    unsigned long digest = 0, total;
    for (int step = 0; step < STEPS; step++) digest = digest * 31 + heard[step];
    MPI_Reduce(&digest, &total, 1, MPI_UNSIGNED_LONG, MPI_BXOR, 0, MPI_COMM_WORLD);
    if (rank == 0) printf("digest %016lx\n", total);
    MPI_Finalize();
}
