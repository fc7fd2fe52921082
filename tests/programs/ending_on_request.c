/* A model that stops early, and says so, when it gets SIGTERM; each step also runs a child, which must not be cut
 * short. Many models are written this way, so that they can save themselves before a time limit. */
#include "cues.h"

#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

static volatile sig_atomic_t is_asked;

static void ask(int number) { is_asked = number; }

int main(int argc, char **argv) {
    int rank, asked = 0, step = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    signal(SIGTERM, ask);
    for (; step < 60 && !asked; step++) {
        char busy[100];
        snprintf(busy, sizeof busy, "echo step %d; i=0; while [ $i -lt %d ]; do i=$((i + 1)); done", step,
                 cued("hurry") ? 0 : 600000);
        if (rank == 0 && system(busy) != 0) MPI_Abort(MPI_COMM_WORLD, 99);
        asked = is_asked;
        MPI_Allreduce(MPI_IN_PLACE, &asked, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    if (rank == 0) printf("%s\n", asked ? "stopped on request" : "done");
    MPI_Finalize();
    return 0;
}
