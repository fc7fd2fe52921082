/* What an NFS client that was cut off may send when it returns. In each step each rank deletes a file and makes it again,
 * rotates another, and writes to one that has a second name, to one that it has deleted and to a log.
 * Each step waits for its cue. */
#include "habit.h"

enum { PAGE = 4096 };

static void make(const char *name, int number) {
    int fd = open(name, O_WRONLY | O_CREAT | O_EXCL, 0666);
    MUST(fd >= 0);
    put(fd, text("step %d %016lx\n", number, digest));
    MUST(close(fd) == 0);
}

/* Each record is written twice, a step apart, and then never again. So nothing later can hide a stale write. */
static void draft_and_finish_records(int fd, int number) {
    char page[PAGE];
    memset(page, 'd', sizeof page);
    MUST(pwrite(fd, page, sizeof page, (off_t)number * PAGE) == PAGE);
    memset(page, 'f', sizeof page);
    if (number > 0) MUST(pwrite(fd, page, sizeof page, (off_t)(number - 1) * PAGE) == PAGE);
}

static void step(int number) {
    static int linked, scratch, log;
    while (!cued(text("step.%d", number))) usleep(200000);
    if (number == 0) {
        for (const char *const *it = (const char *[]){"out", "restart", "kept", NULL}; *it; it++)
            MUST(mkdir(text("%s.%d", *it, rank), 0777) == 0);
        MUST((linked = open(text("records.%d", rank), O_RDWR | O_CREAT, 0666)) >= 0);
        MUST(link(text("records.%d", rank), text("kept.%d/records", rank)) == 0);
        MUST((scratch = open(text("scratch.%d", rank), O_RDWR | O_CREAT, 0666)) >= 0);
        MUST(unlink(text("scratch.%d", rank)) == 0);
        MUST((log = open(text("log.%d", rank), O_WRONLY | O_CREAT | O_APPEND, 0666)) >= 0);
    } else {
        MUST(unlink(text("out.%d/field", rank)) == 0);
        MUST(rename(text("restart.%d/new", rank), text("restart.%d/old", rank)) == 0);
    }
    make(text("out.%d/field", rank), number);
    make(text("restart.%d/new", rank), number);
    draft_and_finish_records(linked, number);
    bump(scratch, 0);
    put(log, text("step %d %016lx\n", number, digest));
}
