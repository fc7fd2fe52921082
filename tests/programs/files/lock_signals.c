/* Waits in each way for a lock that its child holds, while a timer sends SIGUSR1. Without SA_RESTART that ends the wait.
 * With it, the twentieth signal has the child let go. SIGALRM, which never comes, is handled in the opposite way. */
#ifndef _GNU_SOURCE
#define _GNU_SOURCE
#endif
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <sys/file.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static volatile sig_atomic_t signals_left, child;

static void on_signal(int number) {
    if (number == SIGUSR1 && --signals_left == 0) kill(child, SIGKILL);
}

static int lock(int fd, int way) { return way ? fcntl(fd, way, &(struct flock){.l_type = F_WRLCK}) : flock(fd, LOCK_EX); }

int main(void) {
    int ways[] = {0, F_SETLKW, F_OFD_SETLKW}, ready[2];
    timer_t timer;
    char byte = 0;
    if (pipe(ready) || timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR1}, &timer)) return 1;
    for (int round = 0; round < 6; round++) {
        int way = ways[round / 2], restarts = round % 2, fd;
        if (!(child = fork())) _exit(lock(open("table", O_RDWR), way) || write(ready[1], &byte, 1) != 1 || pause());
        if (child < 0 || read(ready[0], &byte, 1) != 1 || (fd = open("table", O_RDWR)) < 0) return 1;
        sigaction(SIGUSR1, &(struct sigaction){.sa_handler = on_signal, .sa_flags = restarts ? SA_RESTART : 0}, 0);
        sigaction(SIGALRM, &(struct sigaction){.sa_handler = on_signal, .sa_flags = restarts ? 0 : SA_RESTART}, 0);
        signals_left = restarts ? 20 : 1000;
        timer_settime(timer, 0, &(struct itimerspec){{0, 5000000}, {0, 5000000}}, 0);
        int error = lock(fd, way) ? errno : 0;
        timer_settime(timer, 0, &(struct itimerspec){{0, 0}, {0, 0}}, 0);
        kill(child, SIGKILL), waitpid(child, 0, 0), close(fd);
        if (error != (restarts ? 0 : EINTR)) return 10 + round;
    }
    return 0;
}
