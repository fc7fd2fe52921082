/* MPI_THREAD_MULTIPLE: threads exchange and reduce at once, while another waits in a receive throughout.
 * build with: -pthread */
#define STEPS 200
#define THREAD_LEVEL MPI_THREAD_MULTIPLE
#include "exercise.h"

#include <pthread.h>

enum { THREADS = 2, COUNT = 3000, GOODBYE = 1000 };

static struct worker {
    pthread_t thread;
    MPI_Comm communicator;
    int tag;
    double values[COUNT];
} workers[THREADS];

static void *work(void *argument) {
    struct worker *worker = argument;
    int tag = worker->tag;
    MPI_Sendrecv_replace(worker->values, COUNT, MPI_DOUBLE, right, tag, left, tag, WORLD, MPI_STATUS_IGNORE);
    for (int i = 0; i < 15 && tag % size == rank; i++) pace();
    MPI_Allreduce(MPI_IN_PLACE, worker->values, COUNT / 2, MPI_DOUBLE, MPI_SUM, worker->communicator);
    return NULL;
}

static void *await_goodbye(void *unused) {
    MPI_Recv(NULL, 0, MPI_INT, rank, GOODBYE, WORLD, MPI_STATUS_IGNORE);
    return unused;
}

static void step(int number) {
    static pthread_t listener;
    if (number == 0) {
        for (int i = 0; i < THREADS; i++) MPI_Comm_dup(WORLD, &workers[i].communicator);
        pthread_create(&listener, NULL, await_goodbye, NULL);
    }
    for (int i = 0; i < THREADS; i++) {
        workers[i].tag = number * THREADS + i;
        fill(workers[i].values, COUNT, workers[i].tag);
        pthread_create(&workers[i].thread, NULL, work, &workers[i]);
    }
    for (int i = 0; i < THREADS; i++) {
        pthread_join(workers[i].thread, NULL);
        NOTE(workers[i].values);
    }
    if (number == STEPS - 1) {
        MPI_Send(NULL, 0, MPI_INT, rank, GOODBYE, WORLD);
        pthread_join(listener, NULL);
    }
}
