/* A task farm whose workers read `forcing`, which the test stages anew for each of two tasks. Task N goes to rank N,
 * unless the test has asked for them to be swapped, or to go to the last rank. */
#include "cues.h"
#include <mpi.h>
#include <stdio.h>

int main(int argc, char **argv) {
    int rank, task, value, none = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) {
        for (task = 1; task <= 3; task++) {
            char cue[16];
            snprintf(cue, sizeof cue, "task%d", task);
            printf("at %s\n", cue);
            fflush(stdout);
            await_cue(cue);
            if (task == 3)
                break;
            int worker = cued("last") ? 2 : cued("swapped") ? 3 - task : task;
            MPI_Send(&task, 1, MPI_INT, worker, 0, MPI_COMM_WORLD);
            MPI_Recv(&value, 1, MPI_INT, worker, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            FILE *result = fopen("result", "a");
            fputc(value, result);
            fclose(result);
        }
        for (int worker = 1; worker <= 2; worker++)
            MPI_Send(&none, 1, MPI_INT, worker, 0, MPI_COMM_WORLD);
    }
    while (rank > 0 && !MPI_Recv(&task, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) && task) {
        FILE *forcing = fopen("forcing", "r");
        value = fgetc(forcing);
        fclose(forcing);
        MPI_Send(&value, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
    }
    MPI_Finalize();
}
