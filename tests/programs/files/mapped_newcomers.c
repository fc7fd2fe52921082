/* Counts in a mapped file from where no keeper can have looked: threads that last a millisecond, a forked child, or a
 * program that the rank has started. They begin at the cue "count" and go on until "rest", which a restored rank has
 * already been given. So the file ends with a count of zero, unless somebody stores to it after the rollback. */
#include "habit.h"

#include <sys/mman.h>
#include <threads.h>

static uint64_t *counts;

static void map(const char *name) {
    int fd = open(name, O_RDWR | O_CREAT, 0644);
    MUST(fd >= 0 && ftruncate(fd, 4096) == 0);
    MUST((counts = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0)) != MAP_FAILED);
}

static void count_a_while(void) {
    for (int left = 100000; left; left--) __atomic_fetch_add(counts, 1, __ATOMIC_SEQ_CST);
}

static int count_and_pass_on(void *unused) {
    thrd_t next;
    count_a_while();
    MUST(thrd_create(&next, count_and_pass_on, unused) == thrd_success && thrd_detach(next) == thrd_success);
    return 0;
}

__attribute__((constructor)) static void count_if_started_for_it(void) {
    if (getenv("COUNT_IN"))
        for (map(getenv("COUNT_IN"));;) count_a_while();
}

static void step(int number) {
    static int has_begun;
    if (number == 0) map(text("own.%d", rank));
    if (rank == 0 && cued("count") && !cued("rest") && !has_begun++) {
        const char *counter = getenv("COUNTER");
        if (!strcmp(counter, "threads"))
            for (int chain = 0; chain < 3; chain++) count_and_pass_on(NULL);
        else if (fork() == 0) {
            if (!strcmp(counter, "program")) setenv("COUNT_IN", "own.0", 1), execl("/proc/self/exe", "counter", NULL);
            for (;;) count_a_while();
        }
    }
    pace();
}
