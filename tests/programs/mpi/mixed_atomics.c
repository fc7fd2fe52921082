/* Each rank hands 1000 tasks over through one cell, by compare-and-swap and fetch-and-op. It prints how many arrive. */
#include <mpi.h>
#include <stdio.h>
static MPI_Win window;
static int swap_if(int old, int new) {
    int found;
    MPI_Compare_and_swap(&new, &old, &found, MPI_INT, 0, 0, window), MPI_Win_flush(0, window);
    return found;
}
static int take(void) {
    int none = 0, found;
    MPI_Fetch_and_op(&none, &found, MPI_INT, 0, 0, MPI_REPLACE, window), MPI_Win_flush(0, window);
    return found;
}
int main(int argc, char **argv) {
    int rank, *cell, done = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Win_allocate(64, sizeof *cell, MPI_INFO_NULL, MPI_COMM_WORLD, &cell, &window);
    *cell = 0;
    MPI_Barrier(MPI_COMM_WORLD), MPI_Win_lock_all(0, window);
    for (int left = 1000; left; done += take()) left -= swap_if(0, 1) == 0;
    MPI_Win_unlock_all(window);
    MPI_Allreduce(MPI_IN_PLACE, &done, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) printf("%d\n", done + *cell);
    MPI_Win_free(&window);
    MPI_Finalize();
}
