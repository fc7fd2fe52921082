/* One thread waits for a message that nobody sends. The other has used MPI too, works until it is cued, and then waits as well.
 * build with: -pthread */
#include "cues.h"

#include <mpi.h>
#include <pthread.h>
#include <stdio.h>

static void *receive(void *unused) {
    int word;
    MPI_Recv(&word, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return unused;
}

int main(int argc, char **argv) {
    int level;
    pthread_t other;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
    MPI_Barrier(MPI_COMM_WORLD);
    pthread_create(&other, NULL, receive, NULL);
    puts("working"), fflush(stdout), await_cue("wait");
    receive(NULL);
}
