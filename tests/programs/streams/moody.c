/* Rank 0 prints numbered results on both streams, and between them what a redone run would print differently: a
 * warning for as long as the cue "warn" is there, and a seed drawn from the clock once the cue "seed" is. Its last
 * line names the seed again, and has no newline. With an argument, rank 0 then exits with that code. */
#include "cues.h"

#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

int main(int argc, char **argv) {
    int rank;
    long seed = -1;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < 3000; step++) {
        if (rank == 0) {
            if (cued("warn") && !cued("hurry")) puts("slow step"), fputs("slow step\n", stderr);
            if (seed < 0 && cued("seed")) {
                struct timespec now;
                clock_gettime(CLOCK_REALTIME, &now);
                printf("seed %ld\n", seed = now.tv_nsec);
            }
            printf("result %d\n", step);
            fprintf(stderr, "aside %d\n", step);
        }
        pace();
        MPI_Barrier(MPI_COMM_WORLD);
    }
    MPI_Finalize();
    if (rank == 0) printf("used seed %ld", seed);
    return rank == 0 && argc > 1 ? atoi(argv[1]) : 0;
}
