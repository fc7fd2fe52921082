/* The end of a run in slow motion. All ranks but 0 go on into MPI_Finalize and then exit, while rank 0 stops
 * for the cue "finalize" before it and for the cue "exit" after it. Each step leaves a mark in a file. */
#include "cues.h"

#include <mpi.h>
#include <stdio.h>

static int rank;

static void mark(const char *step) {
    char name[32];
    snprintf(name, sizeof name, "steps.%d", rank);
    FILE *file = fopen(name, "a");
    fprintf(file, "%s\n", step);
    fclose(file);
    printf("rank %d: %s\n", rank, step);
    fflush(stdout);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Barrier(MPI_COMM_WORLD);
    mark("finalizing");
    if (rank == 0) await_cue("finalize");
    MPI_Finalize();
    mark("finalized");
    if (rank == 0) await_cue("exit");
    mark("exiting");
}
