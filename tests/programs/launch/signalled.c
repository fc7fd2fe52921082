// Goes on until it is hurried, and says how often its ranks have had SIGUSR2.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static volatile sig_atomic_t count;

static void note(int signal) { count += signal == SIGUSR2; }

int main(int argc, char **argv) {
    int rank, size, sums[2] = {0}, has_said = 0;
    char hurry[4096];
    snprintf(hurry, sizeof hurry, "%s/hurry", getenv("TEST_CUES"));
    signal(SIGUSR2, note);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Barrier(MPI_COMM_WORLD);
    setvbuf(stdout, NULL, _IOLBF, 0);
    if (rank == 0) puts("ready");
    while (!sums[1]) {
        int own[2] = {count, access(hurry, F_OK) == 0};
        MPI_Allreduce(own, sums, 2, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        if (rank == 0 && sums[0] >= size && !has_said++) puts("signalled");
        usleep(20000);
    }
    if (rank == 0) printf("%d signals\n", sums[0]);
    return MPI_Finalize();
}
