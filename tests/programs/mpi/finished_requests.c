/* Rank 0 shares its core with a busy thread, and waits for one-sided requests that rank 1 has served already.
 * build with: -pthread */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/resource.h>
#include <unistd.h>

enum { REQUESTS = 400 };
static atomic_int is_over;

static void *compute(void *unused) {
    while (!is_over) {}
    return unused;
}

static long sleeps(void) {
    struct rusage usage;
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_nvcsw;
}

int main(int argc, char **argv) {
    static volatile int cells[REQUESTS];
    int rank, one = 1;
    MPI_Win window;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &rank);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Win_create((void *)cells, sizeof cells, sizeof *cells, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    MPI_Win_lock_all(0, window);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
        MPI_Request requests[REQUESTS];
        pthread_t busy;
        cpu_set_t core;
        CPU_ZERO(&core);
        CPU_SET(sched_getcpu(), &core);
        sched_setaffinity(0, sizeof core, &core);
        pthread_create(&busy, NULL, compute, NULL);
        for (int i = 0; i < REQUESTS; i++) MPI_Rput(&one, 1, MPI_INT, 1, i, 1, MPI_INT, window, requests + i);
        while (access("served", F_OK)) usleep(10000);
        long before = sleeps();
        MPI_Waitall(REQUESTS, requests, MPI_STATUSES_IGNORE);
        if (sleeps() - before > REQUESTS / 2) printf("slept %ld times\n", sleeps() - before);
        is_over = 1;
        pthread_join(busy, NULL);
    } else {
        while (!cells[REQUESTS - 1]) MPI_Win_sync(window);
        close(creat("served", 0644));
    }
    MPI_Win_unlock_all(window);
    MPI_Win_free(&window);
    return MPI_Finalize();
}
