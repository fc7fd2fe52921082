/* The old way to redirect a stream: close it, and create the file. */
#include "habit.h"

static void step(int number) {
    close(0);
    int fd = creat(text("log.%d.%d", rank, number), 0644);
    MUST(fd == 0);
    put(fd, "redirected\n");
    pace();
}
