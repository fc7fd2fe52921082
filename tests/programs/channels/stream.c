/* Rank 0 streams short and long messages to rank 1, which reports its progress. The others only wait for the end. */
#include "cues.h"

#include <mpi.h>
#include <stdio.h>

enum { SHORT_WORDS = 7000, LONG_WORDS = 40000, MESSAGES_PER_STEP = 9, STEPS = 3000 };

int main(int argc, char **argv) {
    static unsigned long words[LONG_WORDS];
    unsigned long digest = 0;
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < STEPS && rank < 2; step++) {
        for (int message = 0; message < MESSAGES_PER_STEP; message++) {
            int count = message ? SHORT_WORDS : LONG_WORDS;
            if (rank == 1) MPI_Recv(words, count, MPI_LONG, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            for (int word = 0; word < count; word += 61) {
                if (rank == 0) words[word] = digest + word;
                digest = digest * 6364136223846793005u + words[word] + 1;
            }
            if (rank == 0) MPI_Send(words, count, MPI_LONG, 1, 0, MPI_COMM_WORLD);
        }
        if (rank == 1) printf("step %d: %016lx\n", step, digest), fflush(stdout);
        pace();
    }
    MPI_Finalize();
}
