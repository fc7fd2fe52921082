/* restore LOAD AMOUNT MIB: each rank holds so much memory, waits for ../go, works on files, and waits for ../end.
 * The job fails after a wrong restore.
 *
 *   none         no rank writes a file
 *   logs         each rank appends AMOUNT lines to a log that it had open at the snapshot
 *   temporaries  the ranks make and delete AMOUNT files
 *   files        the ranks make AMOUNT files, ten to a directory
 *   rewrites     the ranks overwrite AMOUNT files that they had made before the snapshot */
#include <fcntl.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define MUST(condition) ((condition) ? (void)0 : (perror(#condition), (void)MPI_Abort(MPI_COMM_WORLD, 99)))

static int rank, ranks;
static char name[99], page[4096];

static uint64_t word(uint64_t index) {
    uint64_t x = ((uint64_t)rank << 40 ^ index) * 0x9e3779b97f4a7c15u;
    return (x ^ x >> 29) * 0xbf58476d1ce4e5b9u;
}

/* Sleeps rather than spins, so that many ranks fit on few cores. */
static void say_and_wait(const char *text, const char *path) {
    MPI_Request all;
    MPI_Ibarrier(MPI_COMM_WORLD, &all);
    for (int is_done = 0; MPI_Test(&all, &is_done, MPI_STATUS_IGNORE), !is_done;) usleep(5000);
    if (rank == 0) printf("%s\n", text), fflush(stdout);
    while (path && access(path, F_OK) != 0) usleep(100000);
}

static void create(long file) {
    if (file / ranks % 10 == 0) sprintf(name, "%d.%ld", rank, file / ranks / 10), MUST(mkdir(name, 0777) == 0);
    sprintf(name, "%d.%ld/%ld", rank, file / ranks / 10, file);
    int fd = open(name, O_WRONLY | O_CREAT | O_EXCL, 0666);
    MUST(fd >= 0 && write(fd, page, sizeof page) == sizeof page && close(fd) == 0);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    const char *load = argv[1];
    long amount = atol(argv[2]), words = atol(argv[3]) << 17;
    uint64_t *state = malloc(words * 8 + 1);
    int log = -1, fd;
    for (long at = 0; at < words; at++) state[at] = word(at);
    if (!strcmp(load, "logs")) {
        sprintf(name, "log.%d", rank);
        MUST((log = open(name, O_WRONLY | O_CREAT | O_APPEND, 0666)) >= 0 && write(log, "begun\n", 6) == 6);
    }
    for (long file = rank; !strcmp(load, "rewrites") && file < amount; file += ranks) create(file);
    say_and_wait("ready", "../go");

    for (long line = 0; log >= 0 && line < amount; line++) MUST(write(log, "a day\n", 6) == 6);
    MUST(log < 0 || lseek(log, 0, SEEK_END) == 6 * (1 + amount));
    for (long file = rank; file < amount; file += ranks) {
        if (!strcmp(load, "files")) create(file);
        if (!strcmp(load, "temporaries")) {
            sprintf(name, "temporary.%ld", file);
            MUST((fd = open(name, O_WRONLY | O_CREAT | O_EXCL, 0666)) >= 0 && write(fd, page, sizeof page) > 0);
            MUST(close(fd) == 0 && unlink(name) == 0);
        }
        if (!strcmp(load, "rewrites")) {
            char old;
            sprintf(name, "%d.%ld/%ld", rank, file / ranks / 10, file);
            MUST((fd = open(name, O_RDWR)) >= 0 && pread(fd, &old, 1, 0) == 1 && old == 0);
            MUST(pwrite(fd, "new", 3, 0) == 3 && close(fd) == 0);
        }
    }
    say_and_wait("written", "../end");
    for (long at = 0; at < words; at++) MUST(state[at] == word(at));
    say_and_wait("right", NULL);
    return MPI_Finalize();
}
