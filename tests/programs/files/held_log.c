/* Holds "shared.log" open, and appends a line to it at once and another after the cue "2". The end waits for the cue "end".
 * With an argument, so many lines of dots come just before the second. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

#include "cues.h"

int main(int count, char **arguments) {
    MPI_Init(&count, &arguments);
    int log = open("shared.log", O_WRONLY | O_CREAT | O_APPEND, 0644);
    for (int step = 1; step <= 2; step++) {
        for (int line = 0; step == 2 && count > 1 && line < atoi(arguments[1]); line++) dprintf(log, "...\n");
        dprintf(log, "model %d\n", step);
        printf("step %d\n", step), fflush(stdout);
        await_cue(step == 1 ? "2" : "end");
    }
    return MPI_Finalize();
}
