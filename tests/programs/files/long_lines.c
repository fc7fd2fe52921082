/* Each rank appends one long line to a shared log when it gets its own cue, the first with `write` and the others
 * with `writev`. */
#include "cues.h"

#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

int main(int count, char **words) {
    static char line[30000];
    char cue[20];
    int rank;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int log = open("log", O_WRONLY | O_CREAT | O_APPEND, 0644);
    memset(line, 'a' + rank, sizeof line - 1), line[sizeof line - 1] = '\n';
    if (write(log, "start\n", 6) != 6) abort();
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) puts("ready"), fflush(stdout);

    sprintf(cue, "append%d", rank);
    await_cue(cue);
    const struct iovec parts[] = {{line, 1000}, {line + 1000, 9000}, {line, 0}, {line + 10000, 20000}};
    if ((rank == 0 ? write(log, line, sizeof line) : writev(log, parts, 4)) != sizeof line) abort();
    await_cue("end");
    return MPI_Finalize();
}
