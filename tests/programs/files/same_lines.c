/* Appends the same line to "log" at each of two steps, and then makes "done.STEP" durably,
 * which on ext4 takes the log's new size to the disk without its bytes. Step 2 waits for the cue "2", and the end for "end". */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

#include "cues.h"

static void step(const char *done) {
    FILE *log = fopen("log", "a");
    int directory = open(".", O_RDONLY);
    if (!log || fputs("converged\n", log) < 0 || fclose(log) || mkdir(done, 0755) || fsync(directory) || close(directory))
        perror("same_lines"), exit(1);
    puts(done), fflush(stdout);
}

int main(int count, char **arguments) {
    MPI_Init(&count, &arguments);
    step("done.1");
    await_cue("2");
    step("done.2");
    await_cue("end");
    return MPI_Finalize();
}
