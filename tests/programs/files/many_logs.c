/* Each rank keeps a log open and appends to it five times a second, and otherwise sleeps. At the end rank 0
 * says on standard error how late any rank ever was, by its own clock, with its file calls counted in. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

#include "cues.h"

enum { STEPS = 1500, STEP_MS = 200 };

static double now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

int main(int count, char **arguments) {
    int rank;
    char name[32];
    double latest_ms = 0;
    MPI_Init(&count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    sprintf(name, "log.%d", rank);
    int log = open(name, O_WRONLY | O_CREAT | O_APPEND, 0666);
    if (dprintf(log, "rank %d\n", rank) < 0) return perror(name), 1;
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) puts("all logs are open"), fflush(stdout);

    FILE *stream = fdopen(log, "a");
    for (int step = 0; step < STEPS; step++) {
        if (fprintf(stream, "step %d\n", step) < 0) return perror(name), 1;
        if (cued("hurry")) continue;
        double began_ms = now_ms();
        if (fflush(stream)) return perror(name), 1;
        /* In short naps, since a long one would hide a pause. */
        for (int nap = 0; nap < STEP_MS / 20; nap++) {
            usleep(20000);
            double ended_ms = now_ms();
            if (ended_ms - began_ms - 20 > latest_ms) latest_ms = ended_ms - began_ms - 20;
            began_ms = ended_ms;
        }
    }
    if (fclose(stream)) return perror(name), 1;
    MPI_Allreduce(MPI_IN_PLACE, &latest_ms, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    if (rank == 0) fprintf(stderr, "longest delay in ms: %.0f\n", latest_ms);
    return MPI_Finalize();
}
