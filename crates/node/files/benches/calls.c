/* What one call on a file costs, as the best of some rounds. In an empty folder:
 *     cc -O2 -o calls calls.c && ./calls && cutline run --interval off -n 1 ./calls */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { ROUNDS = 20, CALLS = 200 };

static char page[4096], names[CALLS][16];
static int log_fd;

static void must(long result) {
    if (result < 0) perror("calls"), exit(1);
}

static void append_line(int call) { must(write(log_fd, page, 80)); }
static void append_page(int call) { must(write(log_fd, page, sizeof page)); }
static void read_page(int call) { must(pread(log_fd, page, sizeof page, call * sizeof page)); }
static void look(int call) { must(stat("log", &(struct stat){0})); }
static void open_and_close(int call) { must(close(open("log", O_RDONLY))); }
static void delete(int call) { must(unlink(names[call])); }

static void create(int call) {
    int fd = creat(names[call], 0644);
    must(write(fd, page, 80));
    must(close(fd));
}

static double now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

int main(void) {
    struct { const char *name; void (*make)(int); double best_us; } kinds[] = {
        {"append 80 bytes", append_line}, {"append 4 KiB", append_page}, {"read 4 KiB", read_page}, {"stat", look},
        {"open and close", open_and_close}, {"create, write and close", create}, {"delete", delete}, {NULL},
    };
    must(log_fd = open("log", O_RDWR | O_CREAT | O_EXCL | O_APPEND, 0644));
    for (int round = 0; round < ROUNDS; round++) {
        for (int call = 0; call < CALLS; call++) sprintf(names[call], "%d.%d", round, call);
        for (int kind = 0; kinds[kind].name; kind++) {
            double start_us = now_us();
            for (int call = 0; call < CALLS; call++) kinds[kind].make(call);
            double each_us = (now_us() - start_us) / CALLS;
            if (round == 0 || each_us < kinds[kind].best_us) kinds[kind].best_us = each_us;
        }
    }
    for (int kind = 0; kinds[kind].name; kind++) printf("%8.2f us  %s\n", kinds[kind].best_us, kinds[kind].name);
    must(unlink("log"));
}
