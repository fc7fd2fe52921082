// Keeps a team of OpenMP threads until it is hurried.
// build with: -fopenmp
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    char hurry[4096];
    snprintf(hurry, sizeof hurry, "%s/hurry", getenv("TEST_CUES"));
    MPI_Init(&argc, &argv);
    for (int step = 0; access(hurry, F_OK) != 0; step++) {
#pragma omp parallel
        usleep(20000);
        if (step == 0) puts("ready"), fflush(stdout);
    }
    return MPI_Finalize();
}
