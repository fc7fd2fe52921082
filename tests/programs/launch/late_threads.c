// Starts its team of OpenMP threads on a cue, and prints where each runs.
// build with: -fopenmp
#define _GNU_SOURCE
#include <mpi.h>
#include <sched.h>
#include <stdio.h>

#include "cues.h"

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    puts("ready"), fflush(stdout);
    await_cue("team");
#pragma omp parallel for ordered schedule(static, 1) num_threads(2)
    for (int thread = 0; thread < 2; thread++) {
#pragma omp ordered
        printf("on %d\n", sched_getcpu());
    }
    return MPI_Finalize();
}
