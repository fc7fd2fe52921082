/* Its handler for SIGABRT appends to a file and returns. The signal comes while the program makes file calls: from a
 * timer, or with FROM_THREAD set from another thread, which is how `abort` sends it.
 * build with: -pthread */
#include "../files/habit.h"

#include <pthread.h>
#include <signal.h>
#include <time.h>

static volatile sig_atomic_t is_handled;
static int log_fd, busy_fd;

static void on_abort(int signal) {
    put(log_fd, "caught\n");
    is_handled = 1;
}

static void *interrupt(void *thread) {
    usleep(200);
    pthread_kill((pthread_t)thread, SIGABRT);
    return NULL;
}

static void work_until_handled(void) {
    static char block[1 << 16];
    while (!is_handled) MUST(pwrite(busy_fd, block, sizeof block, 0) == sizeof block);
}

static void step(int number) {
    static timer_t timer;
    pthread_t thread;
    if (number == 0) {
        log_fd = open(text("log.%d", rank), O_WRONLY | O_CREAT | O_APPEND, 0644);
        busy_fd = open(text("busy.%d", rank), O_WRONLY | O_CREAT, 0644);
        signal(SIGABRT, on_abort);
        MUST(!timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = SIGABRT}, &timer));
        MUST(!ftruncate(busy_fd, 1 << 16));
    }
    is_handled = 0;
    if (getenv("FROM_THREAD")) {
        MUST(!pthread_create(&thread, NULL, interrupt, (void *)pthread_self()));
        work_until_handled();
        MUST(!pthread_join(thread, NULL));
    } else {
        MUST(!timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 200000}, NULL));
        work_until_handled();
    }
    witness_file(text("log.%d", rank));
    pace();
}

/* With IN_CHILD set, it takes its steps without MPI. */
__attribute__((constructor)) static void as_child(void) {
    if (!getenv("IN_CHILD")) return;
    for (int number = 0; number < 200; number++) step(number);
    exit(0);
}
