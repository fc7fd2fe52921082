/* Closes standard input and opens another, as fast as it can. It prints only if it gets the wrong number. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

#include "cues.h"

int main(int count, char **arguments) {
    int rank;
    char name[32];
    MPI_Init(&count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    snprintf(name, sizeof name, "log.%d", rank);
    int null = open("/dev/null", O_RDONLY), log = creat(name, 0644);
    for (int is_done = 0; !is_done;) {
        for (int round = 0; round < 300; round++) {
            close(0);
            int fd = round % 3 == 0 ? dup(null) : round % 3 == 1 ? dup2(null, 0) : open("/dev/null", O_RDONLY);
            if (fd != 0 || fcntl(0, F_GETFD) != 0) {
                printf("rank %d got descriptor %d\n", rank, fd);
                fflush(stdout);
                dup2(fd, 0);
                close(fd);
            }
        }
        is_done = pwrite(log, "x", 1, 0) != 1 || cued("hurry");
        MPI_Allreduce(MPI_IN_PLACE, &is_done, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
