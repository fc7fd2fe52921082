/* A thread for each way of waiting. No wait may end early, with EINTR, or never. */
#include "habit.h"
#include <linux/futex.h>
#include <poll.h>
#include <semaphore.h>
#include <sys/epoll.h>
#include <sys/select.h>
#include <sys/syscall.h>

/* Longer than the time between two cuts, so that a wait which started afresh each time would never end. */
enum { WAIT_MS = 700, WAYS = 14 };

static pthread_mutex_t taken = PTHREAD_MUTEX_INITIALIZER;
static volatile int woken;

static int times_out(long way, const struct timespec *end) {
    struct timespec span = from_ns(WAIT_MS * MS);
    sigset_t unsent = only(SIGUSR2);
    pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    pthread_condattr_t monotonic;
    pthread_cond_t condition;
    sem_t empty;
    pthread_condattr_init(&monotonic);
    pthread_condattr_setclock(&monotonic, CLOCK_MONOTONIC);
    CHECK(!pthread_cond_init(&condition, &monotonic) && !sem_init(&empty, 0, 0) && !pthread_mutex_lock(&mutex));
    switch (way) {
    case 0: return sleep(1) == 0;
    case 1: return usleep(WAIT_MS * 1000) == 0;
    case 2: return nanosleep(&span, NULL) == 0;
    case 3: return clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, end, NULL) == 0;
    case 4: return poll(NULL, 0, WAIT_MS) == 0;
    case 5: return ppoll(NULL, 0, &span, &unsent) == 0;
    case 6: return select(0, NULL, NULL, NULL, &(struct timeval){0, WAIT_MS * 1000}) == 0;
    case 7: return pselect(0, NULL, NULL, NULL, &span, &unsent) == 0;
    case 8: {
        int fd = epoll_create1(0);
        return epoll_wait(fd, &(struct epoll_event){0}, 1, WAIT_MS) == 0 && close(fd) == 0;
    }
    case 9: return sigtimedwait(&unsent, NULL, &span) == -1 && errno == EAGAIN;
    case 10: return sem_clockwait(&empty, CLOCK_MONOTONIC, end) == -1 && errno == ETIMEDOUT;
    case 11: return pthread_cond_timedwait(&condition, &mutex, end) == ETIMEDOUT;
    case 12: return pthread_mutex_clocklock(&taken, CLOCK_MONOTONIC, end) == ETIMEDOUT;
    default: return syscall(SYS_futex, &(int){0}, FUTEX_WAIT_BITSET, 0, end, 0, -1) == -1 && errno == ETIMEDOUT;
    }
}

static void *keeps_waiting(void *way) {
    THROUGH_THE_FAULTS {
        int64_t end_ns = now_ns(CLOCK_MONOTONIC) + WAIT_MS * MS;
        struct timespec end = from_ns(end_ns);
        CHECK(times_out((long)way, &end));
        CHECK(now_ns(CLOCK_MONOTONIC) >= end_ns);
    }
    return NULL;
}

static void wake(int signal) { woken = 1; }

static void *sleeps_until_woken(void *unused) {
    CHECK(sleep(100000) > 90000 && woken);
    return unused;
}

static void *pauses_until_woken(void *unused) {
    CHECK(pause() == -1 && errno == EINTR && woken);
    return unused;
}

int main(void) {
    handle(SIGUSR1, wake, SA_RESTART);
    pthread_mutex_lock(&taken);
    pthread_t threads[WAYS], sleepers[] = {start(sleeps_until_woken, NULL), start(pauses_until_woken, NULL)};
    for (long way = 0; way < WAYS; way++) threads[way] = start(keeps_waiting, (void *)way);
    for (long way = 0; way < WAYS; way++) join(threads[way]);
    for (int index = 0; index < 2; index++) CHECK(!pthread_kill(sleepers[index], SIGUSR1) && !join(sleepers[index]));
    return passed();
}
