/* More open files than there are numbers below cutline's own, and nameless ones as Python opens them. */
#include "habit.h"

#include <sys/resource.h>

enum { COUNT = 1100 };
static int fds[COUNT];

static void open_all(void) {
    struct rlimit limit;
    MUST(getrlimit(RLIMIT_NOFILE, &limit) == 0);
    limit.rlim_cur = limit.rlim_max;
    MUST(setrlimit(RLIMIT_NOFILE, &limit) == 0);
    MUST(close(0) == 0 && open(text("lowest.%d", rank), O_RDWR | O_CREAT, 0600) == 0);
    MUST((fds[0] = open(".", O_TMPFILE | O_RDWR | O_NOFOLLOW | O_EXCL, 0600)) > 0);
    MUST((fds[1] = open(text("gone.%d", rank), O_CREAT | O_RDWR | O_NOFOLLOW, 0600)) > 0);
    MUST(unlink(text("gone.%d", rank)) == 0);
    for (int index = 2; index < COUNT; index++) MUST((fds[index] = dup(fds[index % 2])) > 0);
}

static void step(int number) {
    if (number == 0) open_all();
    bump(fds[0], 0), bump(fds[1], 0);
    pace();
    for (int index = 0; index < COUNT; index++) witness_number(lseek(fds[index], 0, SEEK_END));
}
