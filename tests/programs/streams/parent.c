/* Prints numbered steps. Rank 0 runs its second argument as a command: with "popen" it writes the steps to that
 * too, with "first" it runs it before the steps, and with "last" after them. A third argument is a cue to wait for. */
#include "cues.h"

#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    const char *when = rank == 0 && argc > 2 ? argv[1] : "never";
    if (argc > 3) await_cue(argv[3]);
    FILE *pipe = strcmp(when, "popen") == 0 ? popen(argv[2], "w") : NULL;
    if (strcmp(when, "first") == 0 && system(argv[2]) != 0) return 1;
    for (int step = 0; step < 3000; step++) {
        if (rank == 0) printf("step %d\n", step);
        if (pipe) fprintf(pipe, "step %d\n", step);
        pace();
        MPI_Barrier(MPI_COMM_WORLD);
    }
    if (pipe && pclose(pipe) != 0) return 1;
    if (strcmp(when, "last") == 0 && system(argv[2]) != 0) return 1;
    MPI_Finalize();
}
