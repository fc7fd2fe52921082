/* Deletes or empties its restart file, as the argument says, and writes one of 100 MiB in its place.
 * With "parts" it only deletes a hundred small files. */
#include "cues.h"

#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
    static char block[1 << 20];
    MPI_Init(&argc, &argv);
    puts("ready"), fflush(stdout), await_cue("go");
    if (!strcmp(argv[1], "delete") && unlink("restart")) return 1;
    if (!strcmp(argv[1], "script") && system("rm restart")) return 1;
    for (int part = 0; !strcmp(argv[1], "parts") && part < 100; part++) {
        char name[20];
        sprintf(name, "part%d", part);
        if (unlink(name)) return 1;
    }
    if (!strcmp(argv[1], "parts")) return MPI_Finalize();
    int restart = creat("restart", 0644);
    for (int count = 0; count < 100; count++)
        if (write(restart, block, sizeof block) < 0) return 1;
    return MPI_Finalize();
}
