/* Times of modification as counters: of two files, a link to a file, and a link to itself. Each is set by another call. */
#include "habit.h"

#include <sys/time.h>

enum { BY_LUTIMES, BY_FUTIMESAT, LINK, LOOP, KINDS };

static void step(int number) {
    for (int kind = 0; kind < KINDS; kind++) {
        const char *name = text("dated.%d.%d", rank, kind);
        struct timeval coarse[2] = {{number + 1, 7}, {number + 1, 7}};
        struct timespec fine[2] = {{number + 1, 7000}, {number + 1, 7000}};
        struct stat status;
        if (number > 0) MUST(lstat(name, &status) == 0 && status.st_mtime == number && status.st_mtim.tv_nsec == 7000);
        else if (kind < LINK) close(creat(name, 0644));
        else MUST(symlink(kind == LOOP ? name : text("dated.%d.0", rank), name) == 0);

        if (kind == BY_FUTIMESAT) MUST(futimesat(AT_FDCWD, name, coarse) == 0);
        else if (kind == LOOP) MUST(utimensat(AT_FDCWD, name, fine, AT_SYMLINK_NOFOLLOW) == 0);
        else MUST(lutimes(name, coarse) == 0);
    }
    pace();
}
