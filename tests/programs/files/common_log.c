/* All ranks append to one log as fast as they can, by descriptor, by stdio and asynchronously. The order is left
 * to chance, so rank 0 sorts the log now and then, and empties it under the others' feet. */
#include "habit.h"

#include <aio.h>

enum { LINES = 30, CYCLE = 10 };

static void step(int number) {
    static int log;
    static FILE *stream;
    if (number == 0) MUST((log = open("log", O_WRONLY | O_CREAT | O_APPEND, 0644)) > 0 && (stream = fopen("log", "a")));
    for (int line = 0; line < LINES; line++) {
        put(log, text("%d %d %d written\n", number, rank, line));
        fprintf(stream, "%d %d %d printed\n", number, rank, line), fflush(stream);
        usleep(100);
    }
    const char *line = text("%d %d queued\n", number, rank);
    struct aiocb request = {.aio_fildes = log, .aio_buf = (char *)line, .aio_nbytes = strlen(line)};
    MUST(aio_write(&request) == 0);
    pace();
    while (aio_error(&request) == EINPROGRESS) aio_suspend((const struct aiocb *[]){&request}, 1, NULL);
    MUST(aio_return(&request) == (ssize_t)strlen(line));

    if (number % CYCLE < CYCLE - 1) return;
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) MUST(system("sort log >> sorted") == 0 && truncate("log", 0) == 0), witness_file("sorted");
}
