/* Has timerfds that become due all the time, so that every cut meets some. None may be lost, and none that is off may fire. */
#include "habit.h"

#include <sys/timerfd.h>

enum { TIMERS = 400 };

static void set(int timer, int64_t period_ns, int64_t first_ns) {
    struct itimerspec old;
    CHECK(timerfd_settime(timer, 0, &(struct itimerspec){from_ns(period_ns), from_ns(first_ns)}, &old) == 0);
    CHECK(!old.it_value.tv_sec && !old.it_interval.tv_sec);
}

static void check_is_off(int timer, int64_t period_ns) {
    struct itimerspec setting;
    int64_t ticks;
    CHECK(timerfd_gettime(timer, &setting) == 0 && !setting.it_value.tv_sec && !setting.it_value.tv_nsec);
    CHECK(!setting.it_interval.tv_sec && setting.it_interval.tv_nsec == period_ns && read(timer, &ticks, sizeof ticks) < 0);
}

int main(void) {
    int timers[TIMERS], spent = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK), off = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK);
    int64_t ticks;
    for (int i = 0; i < TIMERS; i++) timers[i] = timerfd_create(CLOCK_MONOTONIC, 0);
    set(spent, 0, 1), set(off, MS, 0);
    while (read(spent, &ticks, sizeof ticks) < 0) continue;
    THROUGH_THE_FAULTS {
        for (int i = 0; i < TIMERS; i++) set(timers[i], 0, (i + 1) * 25000);
        for (int i = 0; i < TIMERS; i++) CHECK(read(timers[i], &ticks, sizeof ticks) == sizeof ticks && ticks == 1);
        check_is_off(spent, 0), check_is_off(off, MS);
    }
    return passed();
}
