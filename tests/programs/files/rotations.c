/* Rank 0 renames the directories that rank 1 is in or writes to, and keeps its last restart file as `mv -b` does. Each step
 * waits for its cue. */
#include "habit.h"

#include <dirent.h>

static void append(const char *name, int number) {
    int fd = open(name, O_WRONLY | O_CREAT | O_APPEND, 0666);
    MUST(fd >= 0);
    put(fd, text("%d\n", number));
    MUST(close(fd) == 0);
}

static void keep_last_restart(int number) {
    append("restart.new", number);
    DIR *listed = opendir(".");
    MUST(listed);
    while (readdir(listed)) {}
    MUST(rename("restart", "restart~") == 0 && rename("restart.new", "restart") == 0 && closedir(listed) == 0);
}

static void step(int number) {
    static int history;
    await_cue(text("step.%d", number));
    if (rank == 1 && number == 0) {
        MUST(mkdir("logs", 0777) == 0 && (history = creat("logs/history", 0666)) >= 0);
        MUST(mkdir("out", 0777) == 0 && mkdir("out/ocean", 0777) == 0 && chdir("out/ocean") == 0);
    }
    if (rank == 1) put(history, text("%d\n", number)), append("field", number);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0 && number == 0) append("restart", number), append("restart~", number);
    if (rank == 0 && number == 1) {
        MUST(rename("logs", "logs.1") == 0 && rename("out", "out.1") == 0);
        MUST(mkdir("out", 0777) == 0 && mkdir("out/ocean", 0777) == 0);
    }
    if (rank == 0 && number > 0) keep_last_restart(number);
}
