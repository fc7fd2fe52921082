/* Rank 1 appends a line to the file argv[1] when the test says "write", and not again after a restore. */
#include "cues.h"
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>

int main(int argc, char **argv) {
    int rank;
    char cue[4096];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    snprintf(cue, sizeof cue, "%s/taken", getenv("TEST_CUES"));
    while (!cued("hurry")) {
        if (rank == 1 && cued("write") && mkdir(cue, 0700) == 0) {
            FILE *file = fopen(argv[1], "a");
            fputs("written\n", file);
            fclose(file);
        }
        pace();
    }
    return MPI_Finalize();
}
