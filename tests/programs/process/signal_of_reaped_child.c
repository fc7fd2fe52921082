/* A child sends the signals of a batch system's notice, and is reaped. They stay pending through every restore. */
#include "habit.h"
#include <sys/wait.h>

int main(void) {
    sigset_t user = block(SIGUSR1), term = block(SIGTERM);
    pid_t child = fork();
    if (child == 0) _exit(kill(getppid(), SIGUSR1) || kill(getppid(), SIGTERM));
    int status;
    CHECK(waitpid(child, &status, 0) == child && status == 0);

    await_cue("end");
    struct timespec at_once = {0, 0};
    CHECK(sigtimedwait(&user, NULL, &at_once) == SIGUSR1 && sigtimedwait(&term, NULL, &at_once) == SIGTERM);
    return passed();
}
