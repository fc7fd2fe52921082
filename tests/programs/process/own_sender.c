/* Signals itself at every step, and looks who the sender is: in a handler, and in a signal that has waited for a step. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

#include "cues.h"

static volatile sig_atomic_t strangers;

static void look(int number, siginfo_t *info, void *context) { strangers += info->si_pid != getpid(); }

int main(int argc, char **argv) {
    sigset_t waiting;
    siginfo_t info;
    sigemptyset(&waiting), sigaddset(&waiting, SIGWINCH), sigprocmask(SIG_BLOCK, &waiting, NULL);
    sigaction(SIGHUP, &(struct sigaction){.sa_sigaction = look, .sa_flags = SA_SIGINFO}, NULL);
    MPI_Init(&argc, &argv);
    for (int step = 0; step < 3000; step++) {
        raise(SIGHUP), kill(getpid(), SIGWINCH);
        pace();
        look(sigwaitinfo(&waiting, &info), &info, NULL);
    }
    printf("%d strangers\n", strangers);
    return MPI_Finalize();
}
