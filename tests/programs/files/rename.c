/* Restart files replaced by renaming, with the last one kept; and a log that is renamed while it is open. */
#include "habit.h"

static void step(int number) {
    int fd = open(text("new.%d", rank), O_WRONLY | O_CREAT | O_EXCL, 0644);
    MUST(fd >= 0);
    if (number > 0) witness_file(text("restart.%d", rank));
    if (number > 1) witness_file(text("previous.%d", rank));
    put(fd, text("%d %lx\n", number, digest));
    close(fd);
    if (number > 0) MUST(rename(text("restart.%d", rank), text("previous.%d", rank)) == 0);
    pace();
    MUST(rename(text("new.%d", rank), text("restart.%d", rank)) == 0);

    /* It is the neighbour who renames it, perhaps after its own cut and before ours. */
    static int log;
    if (!log) MUST((log = open(text("log.%d.0", rank), O_WRONLY | O_CREAT, 0644)) > 0);
    put(log, text("%d\n", number));
    MPI_Barrier(MPI_COMM_WORLD);
    int next = (rank + 1) % ranks;
    MUST(rename(text("log.%d.%d", next, number), text("log.%d.%d", next, number + 1)) == 0);
}
