/* All ranks keep a file open for reading and writing, and only the first writes it, as an aggregator of MPI-IO does. */
#include "habit.h"

static void step(int number) {
    while (!cued(text("step.%d", number))) usleep(200000);
    if (rank == 0) {
        int fd = open("history", O_WRONLY | O_CREAT, 0666);
        MUST(pwrite(fd, text("step %2d\n", number), 8, number * 8) == 8 && close(fd) == 0);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (number == 0) MUST(open("history", O_RDWR) >= 0);
}
