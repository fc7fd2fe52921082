/* Every clock is read without a break, and none may ever show less than before. */
#include "habit.h"
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/times.h>

static void *reads(void *other_thread) {
    clockid_t clocks[] = {CLOCK_REALTIME, CLOCK_MONOTONIC, CLOCK_MONOTONIC_RAW, CLOCK_MONOTONIC_COARSE,
                          CLOCK_BOOTTIME, CLOCK_PROCESS_CPUTIME_ID, CLOCK_THREAD_CPUTIME_ID, 0};
    CHECK(pthread_getcpuclockid((pthread_t)other_thread, &clocks[7]) == 0);
    int64_t before[32] = {0};
    THROUGH_THE_FAULTS {
        struct timeval day;
        struct rusage process, thread;
        struct tms ticks;
        CHECK(!gettimeofday(&day, NULL) && !getrusage(RUSAGE_SELF, &process) && !getrusage(RUSAGE_THREAD, &thread));
        clock_t elapsed = times(&ticks);
#define US(time) (time.tv_sec * 1000000LL + time.tv_usec)
        int64_t readings[32] = {time(NULL), clock(), elapsed, ticks.tms_utime, ticks.tms_stime, US(day),
                                US(process.ru_utime), US(process.ru_stime), US(thread.ru_utime)};
        for (int index = 0; index < 8; index++) readings[16 + index] = now_ns(clocks[index]);
        for (int index = 0; index < 32; index++) CHECK(readings[index] >= before[index]);
        memcpy(before, readings, sizeof before);
    }
    return NULL;
}

int main(void) {
    pthread_t other = start(reads, (void *)pthread_self());
    reads((void *)pthread_self());
    join(other);
    return passed();
}
