/* Rank 0 waits for rank 1, first by polling and then by blocking, and counts how often it goes to sleep. */
#define _GNU_SOURCE
#include <mpi.h>
#include <stdio.h>
#include <sys/resource.h>
#include <unistd.h>

/* A lock or a page fault may cost a sleep too. A sleeping poll would cost 40 in these two seconds. */
enum { POLLING_SECONDS = 2, SLEEPS_BY_CHANCE_MAX = 15, ROUNDS_MAX = 60 };

static long sleeps(void) {
    struct rusage usage;
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_nvcsw;
}

static long sleeps_while_polling(void) {
    MPI_Request request;
    int found;
    MPI_Irecv(NULL, 0, MPI_INT, 1, 1, MPI_COMM_WORLD, &request);
    long before = sleeps();
    for (double start = MPI_Wtime(); MPI_Wtime() < start + POLLING_SECONDS;) {
        MPI_Test(&request, &found, MPI_STATUS_IGNORE);
        MPI_Iprobe(1, 1, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
    }
    long count = sleeps() - before;
    MPI_Cancel(&request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    return count;
}

int main(void) {
    int rank, failed = 0, has_slept = 0;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0 && sleeps_while_polling() > SLEEPS_BY_CHANCE_MAX) failed = fprintf(stderr, "slept in a test\n");

    long before = sleeps();
    for (int round = 0; round < ROUNDS_MAX && !has_slept; round++) {
        if (rank == 1) sleep(1);
        MPI_Barrier(MPI_COMM_WORLD);
        has_slept = sleeps() - before > SLEEPS_BY_CHANCE_MAX * (round + 1) / 2;
        MPI_Bcast(&has_slept, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    if (!has_slept) failed = fprintf(stderr, "never slept in a barrier\n");
    MPI_Finalize();
    return failed != 0;
}
