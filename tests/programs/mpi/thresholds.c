/* Rank 0 comes late to MPI_Init and to MPI_Finalize, so that the other ranks are found waiting inside them. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

#include "cues.h"

static void be_late_for(const char *threshold) {
    const char *rank = getenv("OMPI_COMM_WORLD_RANK") ?: getenv("PMI_RANK");
    if (atoi(rank) != 0) return;
    printf("late for %s\n", threshold);
    fflush(stdout);
    await_cue(threshold);
}

int main(void) {
    int rank, sum, length;
    char name[MPI_MAX_PROCESSOR_NAME];
    be_late_for("init");
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    MPI_Get_processor_name(name, &length);
    if (rank == 0) printf("the ranks on %s add up to %d\n", name, sum);
    be_late_for("finalize");
    return MPI_Finalize();
}
