// Has a child in its process group and one outside. Each ends with the number of the first signal that it gets.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static sigset_t signals;

static pid_t start(void) {
    pid_t child = fork();
    if (!child) _exit(sigwaitinfo(&signals, NULL));
    return child;
}

static int first_signal_of(pid_t child) {
    int status;
    waitpid(child, &status, 0);
    return WEXITSTATUS(status);
}

int main(int argc, char **argv) {
    sigaddset(&signals, SIGUSR2), sigaddset(&signals, SIGWINCH), sigprocmask(SIG_BLOCK, &signals, NULL);
    MPI_Init(&argc, &argv);
    // Older children are signalled first.
    pid_t outside = start(), inside = start();
    setpgid(outside, outside);
    puts("ready"), fflush(stdout);
    printf("rank %d\n", sigwaitinfo(&signals, NULL));
    printf("inside %d\n", first_signal_of(inside));
    kill(outside, SIGWINCH);
    printf("outside %d\n", first_signal_of(outside));
    return MPI_Finalize();
}
