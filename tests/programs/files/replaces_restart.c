/* Deletes or empties its restart file, as the argument says, and writes one of 100 MiB in its place. */
#include "cues.h"

#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
    static char block[1 << 20];
    MPI_Init(&argc, &argv);
    puts("ready"), fflush(stdout), await_cue("go");
    if (!strcmp(argv[1], "delete") && unlink("restart")) return 1;
    int restart = creat("restart", 0644);
    for (int count = 0; count < 100; count++)
        if (write(restart, block, sizeof block) < 0) return 1;
    return MPI_Finalize();
}
