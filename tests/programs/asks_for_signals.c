/* Winds up early at SIGTERM, which a thread takes with "sigwait", from a "signalfd" or from a "nonblocking" one,
 * which it may also read with "readv".
 * build with: -pthread */
#include "cues.h"

#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/signalfd.h>
#include <sys/uio.h>
#include <unistd.h>

static sigset_t signals;
static _Atomic int must_stop;

static void *watch(void *way) {
    struct signalfd_siginfo info;
    int number;
    if (!strcmp(way, "sigwait")) must_stop = sigwait(&signals, &number) == 0;
    else {
        int fd = signalfd(-1, &signals, strcmp(way, "signalfd") ? SFD_NONBLOCK : 0);
        struct iovec halves[] = {{&info, 2}, {(char *)&info + 2, sizeof info - 2}};
        while ((strcmp(way, "readv") ? read(fd, &info, sizeof info) : readv(fd, halves, 2)) < 0) usleep(1000);
        must_stop = 1;
    }
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t thread;
    sigaddset(&signals, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &signals, NULL);
    pthread_create(&thread, NULL, watch, argv[1]);
    puts("ready");
    while (!must_stop && !cued("hurry")) usleep(1000);
    puts(must_stop ? "stopped on request" : "done");
}
