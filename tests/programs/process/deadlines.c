/* Waits on timerfds for absolute deadlines, which it takes from clocks that stood still while it was dead. */
#include "habit.h"

#include <sys/timerfd.h>

int main(void) {
    const clockid_t clocks[] = {CLOCK_MONOTONIC, CLOCK_BOOTTIME, CLOCK_REALTIME};
    THROUGH_THE_FAULTS for (int index = 0; index < 3; index++) {
        int timer = timerfd_create(clocks[index], 0);
        int64_t deadline_ns = now_ns(clocks[index]) + 20 * MS, ticks;
        CHECK(timerfd_settime(timer, TFD_TIMER_ABSTIME, &(struct itimerspec){{0}, from_ns(deadline_ns)}, NULL) == 0);
        CHECK(read(timer, &ticks, sizeof ticks) == sizeof ticks && ticks == 1 && close(timer) == 0);
        CHECK(now_ns(clocks[index]) >= deadline_ns);
    }
    return passed();
}
