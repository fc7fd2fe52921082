/* Two threads count in a mapped file, and make no call that could find out that their rank has been given up.
 * One store too many, at any time, shows in the counts. */
#include "habit.h"

#include <pthread.h>
#include <sys/mman.h>

static uint64_t *counts, made[2];
static volatile int is_over;

static void *count(void *argument) {
    long thread = (long)argument;
    for (; !is_over; usleep(100)) {
        __atomic_fetch_add(&counts[thread], 1, __ATOMIC_SEQ_CST);
        made[thread]++;
    }
    return NULL;
}

static void step(int number) {
    static pthread_t threads[2];
    if (number == 0) {
        int fd = open(text("own.%d", rank), O_RDWR | O_CREAT, 0644);
        MUST(fd >= 0 && ftruncate(fd, 4096) == 0);
        MUST((counts = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0)) != MAP_FAILED);
        for (long at = 0; at < 2; at++) MUST(pthread_create(&threads[at], NULL, count, (void *)at) == 0);
    }
    pace();
    if (number == 199) {
        is_over = 1;
        for (int at = 0; at < 2; at++) MUST(pthread_join(threads[at], NULL) == 0), counts[at] -= made[at];
    }
}
