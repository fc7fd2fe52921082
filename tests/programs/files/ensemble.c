/* Appends to logs that other jobs append to as well: one held open, one opened for each line, and one begun later. */
#include "habit.h"

static void append(const char *name, int number) {
    int fd = open(name, O_WRONLY | O_CREAT | O_APPEND, 0644);
    put(fd, text("ours %d %d\n", rank, number)), close(fd);
}

static void step(int number) {
    static int held;
    if (!held) MUST((held = open("held", O_WRONLY | O_CREAT | O_APPEND, 0644)) > 0);
    put(held, text("ours %d %d\n", rank, number));
    append("reopened", number);
    if (number == 10) await_cue("begin");
    if (number >= 10) append("begun", number);
    pace();
}
