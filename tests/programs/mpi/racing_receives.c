/* Threads free their receives while other threads complete them. Each sends to its own rank.
 * A fast timer puts them to sleep at random instructions, as a busy machine does now and then. */
/* build with: -pthread */
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <time.h>

enum { THREADS = 3, BATCH = 16, SECONDS = 3 };

static void doze(int signal) { nanosleep(&(struct timespec){.tv_nsec = 20000}, NULL); }

static void mask_timer(int how) {
    sigset_t timer;
    sigemptyset(&timer), sigaddset(&timer, SIGALRM), pthread_sigmask(how, &timer, NULL);
}

static void *exchange(void *argument) {
    static long unwanted[THREADS][BATCH];
    int tag = (long)argument, is_done;
    long in[BATCH], step = 0;
    MPI_Request receives[BATCH];
    mask_timer(SIG_UNBLOCK);
    for (double start = MPI_Wtime(); MPI_Wtime() - start < SECONDS;) {
        step++;
        for (int i = 0; i < BATCH; i++) MPI_Irecv(&unwanted[tag][i], 1, MPI_LONG, 0, tag, MPI_COMM_SELF, &receives[i]);
        for (int i = 0; i < BATCH; i++) MPI_Send(&step, 1, MPI_LONG, 0, tag, MPI_COMM_SELF);
        for (int i = 0; i < BATCH; i++) MPI_Request_free(&receives[i]);
        /* These are given the requests that were just freed. Nothing has been sent for them yet. */
        for (int i = 0; i < BATCH; i++) MPI_Irecv(&in[i], 1, MPI_LONG, 0, THREADS + tag, MPI_COMM_SELF, &receives[i]);
        for (int i = 0; i < BATCH; i++) {
            MPI_Test(&receives[i], &is_done, MPI_STATUS_IGNORE);
            if (is_done) fputs("a receive has ended without its message\n", stderr), MPI_Abort(MPI_COMM_WORLD, 99);
            MPI_Send(&step, 1, MPI_LONG, 0, THREADS + tag, MPI_COMM_SELF);
            while (!is_done) MPI_Test(&receives[i], &is_done, MPI_STATUS_IGNORE);
            if (in[i] != step) fputs("a receive has the wrong message\n", stderr), MPI_Abort(MPI_COMM_WORLD, 99);
        }
    }
    return NULL;
}

int main(int argc, char **argv) {
    int level;
    pthread_t threads[THREADS];
    mask_timer(SIG_BLOCK);
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = doze, .sa_flags = SA_RESTART}, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){{.tv_usec = 150}, {.tv_usec = 150}}, NULL);
    for (long i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, exchange, (void *)i);
    for (long i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
    MPI_Finalize();
}
