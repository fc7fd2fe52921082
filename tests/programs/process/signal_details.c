/* The two signals that batch systems use are pending at every cut, and show nothing of cutline when they arrive. */
#include "habit.h"

static volatile int heard;

static void hear(int signal, siginfo_t *info, void *context) {
    CHECK(info->si_code == SI_USER && info->si_value.sival_ptr == NULL);
    heard++;
}

static void ignore(int signal) {}

int main(void) {
    siginfo_t info;
    struct sigaction after;
    sigset_t handled = block(SIGUSR1), awaited = block(SIGTERM);
    CHECK(!sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = hear, .sa_flags = SA_SIGINFO}, NULL));
    CHECK(!kill(getpid(), SIGUSR1) && !kill(getpid(), SIGTERM));
    await_cue("end");
    CHECK(!sigprocmask(SIG_UNBLOCK, &handled, NULL) && heard == 1);
    CHECK(sigwaitinfo(&awaited, &info) == SIGTERM && info.si_value.sival_ptr == NULL);

    handle(SIGHUP, ignore, SA_RESETHAND);
    CHECK(!raise(SIGHUP) && !sigaction(SIGHUP, NULL, &after));
    CHECK(after.sa_handler == SIG_DFL && !(after.sa_flags & SA_SIGINFO));
    return passed();
}
