/* Large files that a rank holds with O_PATH from the first step on, and that its neighbour empties or cuts short. */
#include "habit.h"

enum { FILES = 8, SIZE = 2 << 20 };

static void step(int number) {
    static int pinned[FILES];
    for (int file = 0; number == 0 && file < FILES; file++) {
        close(creat(text("restart.%d.%d", rank, file), 0644));
        MUST(truncate(text("restart.%d.%d", rank, file), SIZE) == 0);
        pinned[file] = open(text("restart.%d.%d", rank, file), O_PATH);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    int fd = open(text("restart.%d.%d", (rank + 1) % ranks, number % FILES), number % 2 ? O_RDWR | O_TRUNC : O_RDWR);
    MUST(ftruncate(fd, 0) == 0 && ftruncate(fd, SIZE + number + 1) == 0 && close(fd) == 0);
    MPI_Barrier(MPI_COMM_WORLD);

    struct stat status;
    MUST(fstat(pinned[number % FILES], &status) == 0 && status.st_size == SIZE + number + 1);
    pace();
}
