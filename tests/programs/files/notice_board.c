/* The first rank appends to the file that NOTICES names, and every rank only looks at how long that is. */
#include "habit.h"

static void step(int number) {
    const char *path = getenv("NOTICES");
    struct stat status;
    if (rank == 0) {
        int fd = open(path, O_WRONLY | O_CREAT | O_APPEND, 0644);
        put(fd, text("%d\n", number)), close(fd);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    witness_number(stat(path, &status) == 0 ? status.st_size : -1);
    pace();
}
