/* Threads restart and free their sends while other threads complete them. Each sends to its own rank.
 * A fast timer puts them to sleep at random instructions, as a busy machine does now and then. */
/* build with: -pthread */
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <time.h>

enum { THREADS = 3, BATCH = 8, LONGS = 520, SECONDS = 2 };

static int is_persistent;

static void doze(int signal) { nanosleep(&(struct timespec){.tv_nsec = 20000}, NULL); }

static void finish(MPI_Request *request, MPI_Status *status) {
    for (int is_done = 0; !is_done;) MPI_Test(request, &is_done, status);
}

static void mask_timer(int how) {
    sigset_t timer;
    sigemptyset(&timer), sigaddset(&timer, SIGALRM), pthread_sigmask(how, &timer, NULL);
}

static void *exchange(void *argument) {
    int tag = (long)argument, count;
    long out[8 * LONGS] = {0}, in[BATCH][8 * LONGS];
    MPI_Request send, receives[BATCH];
    MPI_Status status;
    mask_timer(SIG_UNBLOCK);
    if (is_persistent) MPI_Send_init(out, LONGS, MPI_LONG, 0, tag, MPI_COMM_SELF, &send);
    for (double start = MPI_Wtime(); MPI_Wtime() - start < SECONDS;) {
        for (int i = 0; i < BATCH; i++) MPI_Irecv(in[i], 8 * LONGS, MPI_LONG, 0, tag, MPI_COMM_SELF, &receives[i]);
        for (int i = 0; i < BATCH; i++) {
            out[0] = i;
            if (is_persistent) MPI_Start(&send);
            else MPI_Isend(out, LONGS, MPI_LONG, 0, tag, MPI_COMM_SELF, &send);
            finish(&send, MPI_STATUS_IGNORE);
        }
        for (int i = 0; i < BATCH; i++) {
            finish(&receives[i], &status);
            MPI_Get_count(&status, MPI_LONG, &count);
            if (count == LONGS && in[i][0] == i) continue;
            fprintf(stderr, "message %d arrived as %ld, with %d numbers\n", i, in[i][0], count);
            MPI_Abort(MPI_COMM_WORLD, 99);
        }
    }
    if (is_persistent) MPI_Request_free(&send);
    return NULL;
}

int main(int argc, char **argv) {
    int level;
    pthread_t threads[THREADS];
    mask_timer(SIG_BLOCK);
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = doze, .sa_flags = SA_RESTART}, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){{.tv_usec = 150}, {.tv_usec = 150}}, NULL);
    for (is_persistent = 0; is_persistent < 2; is_persistent++) {
        for (long i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, exchange, (void *)i);
        for (long i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
    }
    MPI_Finalize();
}
