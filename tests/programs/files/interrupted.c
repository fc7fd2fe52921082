/* Starts a program whose signal handler appends to one file while it is busy with another. */
#include "habit.h"

#include <signal.h>
#include <sys/time.h>

static volatile sig_atomic_t has_rung;
static int log_fd;

static void on_alarm(int signal) { has_rung = write(log_fd, "rung\n", 5) == 5; }

/* The program that is started is this one again. Nearly all of its time goes by in one file operation or another. */
__attribute__((constructor)) static void play_child(void) {
    if (!getenv("RING_IN")) return;
    log_fd = open(getenv("RING_IN"), O_WRONLY | O_CREAT | O_APPEND, 0644);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = on_alarm, .sa_flags = SA_RESETHAND}, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 300}, NULL);
    for (struct stat status; !has_rung;) stat(".", &status);
    _exit(0);
}

static void step(int number) {
    if (number % 2 == 0) MUST(system(text("RING_IN=log.%d %s", rank, program_invocation_name)) == 0);
    witness_file(text("log.%d", rank));
    pace();
}
