/* scratch_then_result DIRECTORY: after the cue "write", writes a scratch file there, deletes it, and writes a result, which a
 * disk gives the same inode number. It also adds a line to "input". The end waits for the cue "end". */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "cues.h"

static void put(const char *name, const char *mode, const char *text) {
    FILE *file = fopen(name, mode);
    if (!file || fputs(text, file) < 0 || fclose(file)) perror(name), exit(1);
}

int main(int count, char **arguments) {
    MPI_Init(&count, &arguments);
    if (chdir(arguments[1])) return 1;
    puts("ready"), fflush(stdout);
    await_cue("write");
    put("scratch", "w", "for a moment\n"), unlink("scratch"), put("result", "w", "42\n"), put("input", "a", "read\n");
    puts("written"), fflush(stdout);
    await_cue("end");
    return MPI_Finalize();
}
