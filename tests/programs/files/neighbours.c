/* Two ranks, on two clients of a file server, that replace and remove what the other has used or holds open. A barrier lies
 * between each change and its use. Each step waits for its cue. */
#include "habit.h"

#include <sys/file.h>
#include <sys/wait.h>

static int restart, table, recent, own, scratch, locked, history;

static void meet(void) { MPI_Barrier(MPI_COMM_WORLD); }

static void make(const char *name, const char *contents) {
    int fd = open(name, O_WRONLY | O_CREAT | O_TRUNC, 0755);
    MUST(fd >= 0);
    put(fd, contents);
    MUST(close(fd) == 0);
}

static void replace(const char *name, const char *contents) {
    make(text("%s.new", name), contents);
    MUST(rename(text("%s.new", name), name) == 0);
}

static void witness_open(int fd) {
    char bytes[16];
    ssize_t count = pread(fd, bytes, sizeof bytes, 0);
    MUST(count > 0);
    witness(bytes, count);
    MUST(close(fd) == 0);
}

static void witness_exit(const char *program) {
    int status;
    pid_t child = fork();
    if (child == 0) execl(program, program, NULL), _exit(99);
    MUST(waitpid(child, &status, 0) == child);
    witness_number(status);
}

static void lay_out(void) {
    MUST(mkdir(text("own.%d", rank), 0777) == 0 && mkdir(text("flags.%d", rank), 0777) == 0);
    MUST(mkdir(text("flags.%d/month", rank), 0777) == 0);
    make(text("own.%d/state", rank), "old");
    if (rank == 1) return;
    for (const char *const *it = (const char *[]){"in", "out", "bin", "run", "held", NULL}; *it; it++) MUST(mkdir(*it, 0777) == 0);
    make("in/forcing", "old"), make("out/hist", "old"), make("bin/tool", "#!/bin/sh\nexit 1\n");
    make("held/restart", "old restart"), make("held/table", "old table"), make("held/locked", "old");
}

static void use_what_was_replaced(void) {
    witness_file("in/forcing"), witness_file("out/hist"), witness_exit("bin/tool"), meet();
    if (rank == 0) replace("in/forcing", "new"), replace("bin/tool", "#!/bin/sh\nexit 2\n"), MUST(unlink("out/hist") == 0);
    meet(), witness_file("in/forcing"), witness_exit("bin/tool");
    if (rank == 1) make("out/hist", "the second year");

    /* cutline may hold a file in this way, too. */
    MUST(mkdir(text("input.%d", rank), 0777) == 0);
    make(text("input.%d/wind", rank), "wind");
    int held = open(text("input.%d/wind", rank), O_RDONLY);
    MUST(unlink(text("input.%d/wind", rank)) == 0 && rmdir(text("input.%d", rank)) == 0);
    witness_open(held);

    for (int round = 0; round < 3; round++) {
        if (rank == 0) MUST(mkdir("run/tmp", 0777) == 0);
        meet();
        if (rank == 1) make("run/tmp/part", "part"), MUST(unlink("run/tmp/part") == 0);
        meet();
        if (rank == 0) MUST(rmdir("run/tmp") == 0);
    }
}

static void hold_what_is_replaced(void) {
    if (rank == 0) make("held/recent", "old recent");
    meet();
    MUST((table = open("held/table", O_RDONLY)) >= 0);
    if (rank == 1) MUST((restart = open("held/restart", O_RDWR)) >= 0 && (recent = open("held/recent", O_RDWR)) >= 0);
    meet();
    if (rank == 0) replace("held/table", "new"), replace("held/restart", "new"), replace("held/recent", "new");

    MUST((own = open(text("own.%d/state", rank), O_RDONLY)) >= 0);
    replace(text("own.%d/state", rank), "new");
    MUST((scratch = open(text("own.%d/scratch", rank), O_RDWR | O_CREAT, 0600)) >= 0);
    MUST(unlink(text("own.%d/scratch", rank)) == 0);
    put(scratch, "scratch");
}

static void signal_and_lock(void) {
    MUST(mkdir(text("flags.%d/done", rank), 0777) == 0);
    MUST(rename(text("flags.%d/month", rank), text("flags.%d/last", rank)) == 0 && mkdir(text("flags.%d/month", rank), 0777) == 0);
    meet();
    make(text("flags.%d/month/mean", 1 - rank), "mean");
    MUST(access(text("flags.%d/done", 1 - rank), F_OK) == 0);
    MUST((locked = open("held/locked", O_RDONLY)) >= 0 && flock(locked, LOCK_SH) == 0);
}

static void let_go(void) {
    witness_open(table), witness_open(own), witness_open(scratch), witness_open(locked);
    if (rank == 1) witness_open(restart), witness_open(recent);
    MUST(unlink(text("own.%d/state", rank)) == 0);
    meet();
    if (rank == 1) return;
    MUST((locked = open("held/locked", O_RDWR)) >= 0 && flock(locked, LOCK_EX | LOCK_NB) == 0 && close(locked) == 0);
}

static void add_to_history(int is_first) {
    static char record[300000];
    if (is_first) MUST((history = creat(text("history.%d", rank), 0666)) >= 0);
    memset(record, 'a' + is_first, sizeof record);
    MUST(write(history, record, sizeof record) == sizeof record);
    MUST((is_first ? fsync(history) : close(history)) == 0);
}

static void step(int number) {
    while (!cued(text("step.%d", number))) usleep(200000);
    switch (number) {
    case 0: return lay_out();
    case 1: return use_what_was_replaced();
    case 2: return hold_what_is_replaced();
    case 3: return signal_and_lock();
    case 4: return let_go();
    case 5: case 6: return add_to_history(number == 5);
    }
}
