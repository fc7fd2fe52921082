/* Rank 1 waits for rank 0, which works until the cue "wait", and then waits in the way that the argument names.
 * After the cue "cured" it no longer does. A second argument names a file that it writes before the wait.
 * build with: -pthread */
#include "cues.h"

#include <mpi.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static char block[1 << 22];

static void *receive(void *unused) {
    MPI_Recv(NULL, 0, MPI_INT, 1, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return unused;
}

static void *send_once_cured(void *unused) {
    await_cue("cured");
    MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    return unused;
}

static sem_t signalled;

static void note_signal(int signal) { sem_post(&signalled); }

static void *send_once_signalled(void *unused) {
    while (sem_wait(&signalled) || !cued("cured")) continue;
    return send_once_cured(unused);
}

/* The timers repeat, but not before the test has sent their signal itself. */
static void expect_signal(const char *way) {
    timer_t timer;
    sem_init(&signalled, 0, 0), signal(SIGALRM, note_signal), signal(SIGCHLD, note_signal);
    if (strstr(way, "interval")) setitimer(ITIMER_REAL, &(struct itimerval){{3600}, {3600}}, NULL);
    if (strstr(way, "posix") && !timer_create(CLOCK_MONOTONIC, NULL, &timer))
        timer_settime(timer, 0, &(struct itimerspec){{3600}, {3600}}, NULL);
    if (strstr(way, "child") && !fork()) await_cue("cured"), _exit(0);
}

static void deadlock(const char *way) {
    pthread_t other;
    if (!strcmp(way, "send")) MPI_Send(block, sizeof block, MPI_CHAR, 1, 9, MPI_COMM_WORLD);
    if (!strcmp(way, "probe")) MPI_Probe(1, 9, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (!strcmp(way, "threads")) {
        pthread_create(&other, NULL, receive, NULL);
        pthread_create(&other, NULL, receive, NULL);
        pthread_join(other, NULL);
    }
    if (!strcmp(way, "receive")) receive(NULL);
#if MPI_VERSION >= 4
    if (!strcmp(way, "large")) MPI_Recv_c(NULL, 0, MPI_INT, 1, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
#endif
    MPI_Win window;
    if (!strcmp(way, "window")) MPI_Win_create(block, sizeof block, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
}

int main(int argc, char **argv) {
    const char *way = argv[1];
    int rank, level, found;
    pthread_t helper;
    MPI_Init_thread(&argc, &argv, strstr(way, "thread") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) {
        puts("working"), fflush(stdout), await_cue("wait");
        if (argc > 2) {
            FILE *result = fopen(argv[2], "w");
            fputs("result\n", result), fclose(result);
        }
        if (!cued("cured")) fputs("stuck\n", stderr), deadlock(way);
        while (!strcmp(way, "file") && !cued("cured")) {
            MPI_Iprobe(1, 9, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
            access("/dev/null", F_OK), usleep(1000);
        }
        if (!strcmp(way, "helper-thread")) {
            pthread_create(&helper, NULL, send_once_cured, NULL), receive(NULL), pthread_join(helper, NULL);
        } else if (strstr(way, "signal")) {
            expect_signal(way), pthread_create(&helper, NULL, send_once_signalled, NULL);
            receive(NULL), pthread_join(helper, NULL), wait(NULL);
        } else {
            send_once_cured(NULL), receive(NULL);
        }
        puts("done");
    } else {
        MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Send(NULL, 0, MPI_INT, 0, 1, MPI_COMM_WORLD);
    }
    MPI_Finalize();
}
