/* Signals itself at every step, and looks who the sender is: in a handler, and in a signal that has waited for a step. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/signalfd.h>
#include <sys/uio.h>
#include <unistd.h>

#include "cues.h"

static volatile sig_atomic_t strangers;

static void look(int number, siginfo_t *info, void *context) { strangers += info->si_pid != getpid(); }

int main(int argc, char **argv) {
    sigset_t waiting;
    siginfo_t info;
    sigemptyset(&waiting), sigaddset(&waiting, SIGWINCH), sigprocmask(SIG_BLOCK, &waiting, NULL);
    sigaction(SIGHUP, &(struct sigaction){.sa_sigaction = look, .sa_flags = SA_SIGINFO}, NULL);
    struct signalfd_siginfo record;
    struct iovec halves[] = {{&record, 14}, {(char *)&record + 14, sizeof record - 14}};
    int fd = signalfd(-1, &waiting, 0);
    MPI_Init(&argc, &argv);
    for (int step = 0; step < 3000; step++) {
        raise(SIGHUP), kill(getpid(), SIGWINCH);
        pace();
        look(sigwaitinfo(&waiting, &info), &info, NULL);
        raise(SIGWINCH);
        ssize_t count = step % 2 ? read(fd, &record, sizeof record) : readv(fd, halves, 2);
        strangers += count != sizeof record || record.ssi_pid != (unsigned)getpid();
    }
    printf("%d strangers\n", strangers);
    return MPI_Finalize();
}
