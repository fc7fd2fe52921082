/* The ranks of the first machine change an input and leave a file. Those of the second read their own copy of the
 * input, and look whether that file is there. */
#include "habit.h"

static void step(int number) {
    struct stat status;
    if (rank == 0) {
        int fd = open("input", O_WRONLY | O_APPEND);
        put(fd, text("%d\n", number)), close(fd);
        close(open("left", O_WRONLY | O_CREAT, 0644));
        witness_file("input");
    } else if (rank == ranks - 1) {
        MUST(stat("input", &status) == 0 && status.st_size == 3);
        MUST(access("left", F_OK) != 0);
    }
    pace();
}
