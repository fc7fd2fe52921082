/* A timer's handler appends to a file, mostly while its thread is deep in MPI. */
#include "habit.h"
#include <fcntl.h>
#include <mpi.h>
#include <sys/stat.h>
#include <sys/time.h>

static int log_fd;
static volatile long written;

static void append(int signal) { written += write(log_fd, "x", 1); }

int main(int argc, char **argv) {
    char name[32];
    int rank, over = 0;
    sigset_t alarm = block(SIGALRM);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    sprintf(name, "ticks.%d", rank);
    log_fd = open(name, O_WRONLY | O_CREAT | O_APPEND, 0644);
    handle(SIGALRM, append, SA_RESTART);
    pthread_sigmask(SIG_UNBLOCK, &alarm, NULL);
    CHECK(!setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, NULL));
    while (!over) {
        for (int count = 0; count < 100; count++) MPI_Barrier(MPI_COMM_WORLD);
        over = written > 10 && cued("end");
        MPI_Allreduce(MPI_IN_PLACE, &over, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
    }
    block(SIGALRM);
    struct stat file;
    CHECK(!stat(name, &file) && file.st_size == written && !unlink(name));
    MPI_Finalize();
    return passed();
}
