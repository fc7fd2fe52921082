/* Threads do all that they can to hear no signal, and one has the smallest stack there is. */
#include "habit.h"
#include <limits.h>

static volatile int over;

static void *blocks_all(void *unused) {
    sigset_t all, mask;
    memset(&all, 0xff, sizeof all);
    CHECK(pthread_sigmask(SIG_SETMASK, &all, NULL) == 0);
    while (!over) usleep(1000);
    CHECK(pthread_sigmask(SIG_SETMASK, NULL, &mask) == 0 && sigismember(&mask, SIGRTMAX));
    return unused;
}

static void *waits_for_any(void *unused) {
    sigset_t all;
    memset(&all, 0xff, sizeof all);
    CHECK(sigwaitinfo(&all, NULL) == SIGUSR1);
    return unused;
}

int main(void) {
    for (int number = 1; number <= SIGRTMAX; number++)
        if (number != SIGCHLD) signal(number, SIG_IGN);
    block(SIGUSR1);
    handle(SIGUSR1, SIG_DFL, 0);

    pthread_attr_t small;
    pthread_t cramped, blocker = start(blocks_all, NULL), waiter = start(waits_for_any, NULL);
    sigset_t all;
    sigfillset(&all);
    CHECK(!pthread_attr_init(&small) && !pthread_attr_setsigmask_np(&small, &all));
    CHECK(!pthread_attr_setstacksize(&small, PTHREAD_STACK_MIN));
    CHECK(!pthread_create(&cramped, &small, blocks_all, NULL));

    await_cue("end");
    over = 1;
    CHECK(pthread_kill(waiter, SIGUSR1) == 0);
    join(cramped), join(blocker), join(waiter);
    return passed();
}
