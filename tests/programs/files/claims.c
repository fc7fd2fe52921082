/* The ranks claim tasks by renaming their files, or with an argument by linking them. Each task has one winner. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { TASKS = 1000 };

int main(int argc, char **argv) {
    int rank, mine = 0, all;
    char from[40], to[40];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int task = 0; task < TASKS && rank == 0; task++) {
        sprintf(from, "task.%d", task);
        fclose(fopen(from, "w"));
    }
    MPI_Barrier(MPI_COMM_WORLD);
    for (int task = 0; task < TASKS; task++) {
        sprintf(from, "task.%d", task);
        sprintf(to, "taken.%d", task);
        mine += argc > 1 ? link(from, to) == 0 && (unlink(from), unlink(to) == 0) : rename(from, to) == 0;
    }
    MPI_Reduce(&mine, &all, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank == 0) printf("%d tasks done\n", all);
    MPI_Finalize();
}
