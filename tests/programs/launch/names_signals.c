// Goes on until it is hurried. Each rank prints the name of every forwarded signal that it gets.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static volatile sig_atomic_t last;

static void note(int signal) { last = signal; }

int main(int argc, char **argv) {
    char hurry[4096];
    snprintf(hurry, sizeof hurry, "%s/hurry", getenv("TEST_CUES"));
    signal(SIGUSR2, note), signal(SIGALRM, note), signal(SIGURG, note);
    MPI_Init(&argc, &argv);
    MPI_Barrier(MPI_COMM_WORLD);
    setvbuf(stdout, NULL, _IOLBF, 0);
    puts("ready");
    while (access(hurry, F_OK) != 0) {
        int signal = __atomic_exchange_n(&last, 0, __ATOMIC_SEQ_CST);
        if (signal) puts(signal == SIGUSR2 ? "USR2" : signal == SIGALRM ? "ALRM" : "URG");
        usleep(20000);
    }
    return MPI_Finalize();
}
