/* Turns into another program by `exec`, which must have the same id, for itself and for its threads and scripts. */
#include "habit.h"

static volatile sig_atomic_t signals;
static void count_signal(int unused) { signals++; }

static void *signal_main(void *main_thread) {
    CHECK(gettid() != getpid() && pthread_kill(*(pthread_t *)main_thread, SIGUSR2) == 0);
    return NULL;
}

static void check_id(int pid) {
    char script[100];
    pthread_t self = pthread_self();
    CHECK(getpid() == pid && gettid() == pid);
    signals = 0;
    CHECK(raise(SIGUSR2) == 0 && signals == 1);
    join(start(signal_main, &self));
    while (signals < 2) usleep(1000);
    CHECK(kill(pid, 0) == 0);
    snprintf(script, sizeof script, "test $PPID = %d && kill -0 $PPID", pid);
    CHECK(system(script) == 0);
}

int main(int count, char **arguments) {
    if (count == 1) {
        char pid[20];
        snprintf(pid, sizeof pid, "%d", getpid());
        puts("before"), fflush(stdout);
        await_cue("before");
        CHECK(execl(arguments[0], arguments[0], pid, NULL) == 0);
    }
    handle(SIGUSR2, count_signal, 0);
    check_id(atoi(arguments[1]));
    puts("after"), fflush(stdout);
    await_cue("after");
    check_id(atoi(arguments[1]));
    return passed();
}
