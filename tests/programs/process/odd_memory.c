/* Memory that a plain fork would miss or get wrong, and a reservation far larger than it is used. */
#include "habit.h"
#include <fcntl.h>
#include <sys/mman.h>

#define MADV_GUARD_INSTALL 102

enum { PAGE = 4096, WORDS = 1 << 18 };

static long *map(size_t bytes, int flags, int fd) {
    long *start = mmap(NULL, bytes, PROT_READ | PROT_WRITE, flags | (fd < 0 ? MAP_ANONYMOUS : 0), fd, 0);
    CHECK(start != MAP_FAILED);
    return start;
}

int main(void) {
    long *unforked = map(PAGE, MAP_PRIVATE, -1), *wiped = map(PAGE, MAP_PRIVATE, -1);
    long *hidden = map(PAGE, MAP_PRIVATE, -1), *shared = map(WORDS * sizeof(long), MAP_SHARED, -1);
    long *sparse = map(32L << 30, MAP_PRIVATE | MAP_NORESERVE, -1) + (1L << 31);
    CHECK(!madvise(unforked, PAGE, MADV_DONTFORK) && !madvise(wiped, PAGE, MADV_WIPEONFORK));
    /* A guard page, where the kernel has them. */
    madvise(sparse + PAGE, PAGE, MADV_GUARD_INSTALL);
    *hidden = 42;
    CHECK(!mprotect(hidden, PAGE, PROT_NONE));

    int fd = open("short", O_RDWR | O_CREAT, 0644);
    CHECK(write(fd, "in the file", 12) == 12);
    char *beyond_its_file = (char *)map(100 * PAGE, MAP_PRIVATE, fd);
    char *read_only = mmap(NULL, PAGE, PROT_READ, MAP_SHARED, fd, 0);
    CHECK(close(fd) == 0);
    beyond_its_file[0] = 'I';

    long lap = 0;
    THROUGH_THE_FAULTS {
        CHECK((*unforked)++ == lap && (*wiped)++ == lap && (*sparse)++ == lap);
        for (long word = 0; word < WORDS; word++) CHECK(shared[word]++ == lap);
        lap++;
    }
    CHECK(!mprotect(hidden, PAGE, PROT_READ) && *hidden == 42);
    CHECK(!strcmp(beyond_its_file, "In the file") && !strcmp(read_only, "in the file"));
    return passed();
}
