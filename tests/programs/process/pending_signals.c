/* Signals wait, blocked, through every restore: each must arrive once, in order, at the right thread. */
#include "habit.h"

static int take(int signal, siginfo_t *info) {
    sigset_t set = only(signal);
    return sigtimedwait(&set, info, &(struct timespec){0, 0}) == signal;
}

static void *has_its_own(void *asked) {
    pthread_barrier_wait(asked);
    CHECK(take(SIGUSR2, NULL) && !take(SIGUSR2, NULL));
    return NULL;
}

int main(void) {
    block(SIGUSR1), block(SIGUSR2), block(SIGRTMIN);
    pthread_barrier_t asked;
    pthread_barrier_init(&asked, NULL, 2);
    pthread_t other = start(has_its_own, &asked);
    CHECK(!kill(getpid(), SIGUSR1) && !pthread_kill(other, SIGUSR2));
    for (int value = 0; value < 5; value++) CHECK(!sigqueue(getpid(), SIGRTMIN, (union sigval){value}));

    await_cue("end");
    siginfo_t info;
    CHECK(!take(SIGUSR2, NULL));
    CHECK(take(SIGUSR1, NULL) && !take(SIGUSR1, NULL));
    for (int value = 0; value < 5; value++) CHECK(take(SIGRTMIN, &info) && info.si_value.sival_int == value);
    CHECK(!take(SIGRTMIN, NULL));
    pthread_barrier_wait(&asked);
    join(other);
    return passed();
}
