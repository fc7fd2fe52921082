/* Timers of every kind are running at each cut. The program would wait for ever for one that was lost. */
#include "habit.h"
#include <semaphore.h>
#include <sys/time.h>

static sem_t called;

static void call(union sigval value) { sem_post(value.sival_ptr); }

static timer_t make(struct sigevent event) {
    timer_t timer;
    CHECK(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0);
    return timer;
}

int main(void) {
    sigset_t alarm = block(SIGALRM), message = block(SIGRTMIN);
    sem_init(&called, 0, 0);
    timer_delete(make((struct sigevent){.sigev_notify = SIGEV_NONE}));
    timer_t long_one = make((struct sigevent){.sigev_notify = SIGEV_NONE});
    timer_t one_shot = make((struct sigevent){.sigev_signo = SIGRTMIN, .sigev_value = {42}});
    timer_t caller = make((struct sigevent){
        .sigev_notify = SIGEV_THREAD, .sigev_notify_function = call, .sigev_value.sival_ptr = &called});
    CHECK(!timer_settime(long_one, 0, &(struct itimerspec){.it_value = {100000}}, NULL));
    CHECK(!timer_settime(caller, 0, &(struct itimerspec){{0, 50 * MS}, {0, 50 * MS}}, NULL));
    CHECK(!setitimer(ITIMER_REAL, &(struct itimerval){{0, 30000}, {0, 30000}}, NULL));

    struct itimerspec left;
    time_t seconds_left = 100000;
    THROUGH_THE_FAULTS {
        siginfo_t info;
        int64_t due = now_ns(CLOCK_MONOTONIC) + 40 * MS;
        CHECK(!timer_settime(one_shot, TIMER_ABSTIME, &(struct itimerspec){.it_value = from_ns(due)}, NULL));
        CHECK(sigwaitinfo(&message, &info) == SIGRTMIN && info.si_value.sival_int == 42);
        CHECK(now_ns(CLOCK_MONOTONIC) >= due);
        CHECK(sigwaitinfo(&alarm, NULL) == SIGALRM && sem_wait(&called) == 0);
        CHECK(!timer_gettime(long_one, &left) && left.it_value.tv_sec <= seconds_left);
        CHECK((seconds_left = left.it_value.tv_sec) > 90000);
    }
    return passed();
}
