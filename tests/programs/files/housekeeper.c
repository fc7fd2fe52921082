/* Rank 0 writes a little, waits for the cue "go", writes more, and runs its argument as a command. */
#include "cues.h"

#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int month(const char *link) {
    FILE *history = fopen("history", "a");
    return history && fprintf(history, "%s\n", link) > 0 && !fclose(history) && !symlink("/dev/null", link);
}

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    setvbuf(stdout, NULL, _IOLBF, 0);
    if (rank == 0) {
        if (!month("january")) return 1;
        puts("ready");
        await_cue("go");
        if (!month("february") || system(argv[1]) != 0) return 1;
        puts("done");
        await_cue("hurry");
    }
    MPI_Finalize();
}
