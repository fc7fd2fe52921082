/* Rank 0 exits with a lock on two files that it has mapped, and the other ranks wait for those locks. With an argument,
 * it closes the files and works on, so that only the mappings hold the locks. */
#include "cues.h"

#include <fcntl.h>
#include <mpi.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char **argv) {
    const char *names[] = {"shared", "private"};
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int file = 0; file < 2 && rank == 0; file++) {
        int fd = open(names[file], O_RDWR | O_CREAT, 0644);
        if (flock(fd, LOCK_EX) || ftruncate(fd, 4)) return 1;
        char *bytes = mmap(NULL, 4, PROT_READ | PROT_WRITE, file ? MAP_PRIVATE : MAP_SHARED, fd, 0);
        bytes[0] = 'x';
        if (argc > 1) close(fd);
    }
    while (argc > 1) pace();
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Finalize();
    for (int file = 0; file < 2 && rank > 0; file++)
        if (flock(open(names[file], O_RDONLY), LOCK_SH)) return 1;
}
