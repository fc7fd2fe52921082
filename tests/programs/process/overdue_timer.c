/* A repeating timer that is always due, and so stands still until its signal is taken. */
#include "habit.h"

#include <sys/time.h>

int main(void) {
    sigset_t alarms = block(SIGALRM);
    CHECK(setitimer(ITIMER_REAL, &(struct itimerval){{0, 1}, {0, 1}}, NULL) == 0);
    THROUGH_THE_FAULTS {
        CHECK(sigtimedwait(&alarms, NULL, &(struct timespec){.tv_sec = 20}) == SIGALRM);
        pace();
    }
    CHECK(sigtimedwait(&alarms, NULL, &(struct timespec){.tv_sec = 20}) == SIGALRM);
    return passed();
}
