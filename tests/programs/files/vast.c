/* Empties a file that takes longer to read than snapshots are apart. It is all holes, to spare the disk. */
#include "habit.h"

static void step(int number) {
    int fd = open("vast", O_RDWR | O_CREAT, 0644);
    MUST(ftruncate(fd, 4L << 30) == 0);
    puts("grown"), fflush(stdout);
    await_cue("saved");
    MUST(ftruncate(fd, number) == 0);
}
