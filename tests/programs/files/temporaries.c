/* After the cue "make", makes, renames and deletes a thousand files, and keeps a few in new directories. */
#include "habit.h"

static void step(int number) {
    if (number == 1) await_cue("make");
    for (int file = 0; number == 1 && file < 1000; file++) {
        int fd = open(text("draft.%d", file), O_WRONLY | O_CREAT | O_EXCL, 0644);
        put(fd, "scratch"), close(fd);
        MUST(rename(text("draft.%d", file), text("done.%d", file)) == 0);
        if (file % 100) MUST(unlink(text("done.%d", file)) == 0);
        else MUST(mkdir(text("%d", file), 0755) == 0 && rename(text("done.%d", file), text("%d/kept", file)) == 0);
    }
    if (number == 2) await_cue("end");
}
