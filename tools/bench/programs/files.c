/* The loads of `cutline bench files`: files LOAD [--count N] [--state BYTES] [--go FILE] [--until FILE]
 *
 * Only rank 0 prints. The line "measured VALUE" is the load's figure, by the program's own clock. All other
 * lines, and all files, depend on nothing but the arguments and the number of ranks. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <inttypes.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define MUST(condition) ((condition) ? (void)0 : fail(#condition))
/* A file call that must succeed, and that counts towards `longest_call`. */
#define TIMED(condition) (call_began = now(), MUST(condition), end_call())

enum { PAGE = 4096, NAME_BYTES = 96 };

static int rank, ranks;
static long count, state_bytes;
static const char *go_file, *until_file;
static uint64_t value, block[8192];
static double call_began, longest_call;

static void fail(const char *condition) {
    fprintf(stderr, "files: rank %d: %s: %m\n", rank, condition);
    MPI_Abort(MPI_COMM_WORLD, 1);
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

static double now_together(void) {
    MPI_Barrier(MPI_COMM_WORLD);
    return now();
}

static void end_call(void) {
    double seconds = now() - call_began;
    if (seconds > longest_call) longest_call = seconds;
}

static uint64_t scramble(uint64_t x) { return (x ^ x >> 29) * 0x9e3779b97f4a7c15u + 1; }

/* A fixed amount of arithmetic, about 1.5 ns a unit. Unlike a sleep, it has no slack to hide a cost in. */
static void compute(long units) {
    while (units--) value = scramble(value);
}

static void exchange(void) {
    uint64_t sum;
    MPI_Allreduce(&value, &sum, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    value = scramble(sum + rank);
}

static void fill_block(size_t bytes) {
    for (size_t word = 0; word < bytes / sizeof *block; word++) block[word] = scramble(value + word);
}

static void say(const char *what) {
    exchange();
    if (rank == 0) printf("%s %016" PRIx64 "\n", what, value);
}

static void report(double figure) {
    if (rank == 0) printf("measured %.6f\n", figure);
}

static void wait_for(const char *path) {
    while (path && access(path, F_OK) != 0) usleep(2000);
}

/* Rewrites its memory, and meanwhile appends to a log, overwrites records and replaces a restart file, for
 * `count` steps or until told to stop. The figure is the longest single call, in seconds. */
static void calls(void) {
    enum { RECORDS = 1024, ROUNDS = 8, ROUNDS_PER_STEP = 4 * ROUNDS };
    char name[NAME_BYTES], draft[NAME_BYTES];
    size_t words = state_bytes / sizeof value;
    uint64_t *state = malloc(state_bytes);
    int log, records, restart, is_told = 0;
    MUST(state);
    for (size_t word = 0; word < words; word++) state[word] = scramble(value + word);
    sprintf(name, "log.%d", rank);
    MUST((log = open(name, O_WRONLY | O_CREAT | O_APPEND, 0666)) >= 0);
    sprintf(name, "records.%d", rank);
    MUST((records = open(name, O_RDWR | O_CREAT, 0666)) >= 0 && ftruncate(records, RECORDS * PAGE) == 0);
    sprintf(name, "restart.%d", rank), sprintf(draft, "restart.%d.new", rank);

    for (long step = 0; step < count && !is_told; step++) {
        for (int round = 0; round < ROUNDS_PER_STEP; round++) {
            uint64_t *part = state + words / ROUNDS * (round % ROUNDS);
            for (size_t word = 0; word < words / ROUNDS; word++) part[word] = scramble(part[word]);
            value += *part;
            TIMED(write(log, part, 80) == 80);
            TIMED(pwrite(records, part, PAGE, value % RECORDS * PAGE) == PAGE);
            if (round % ROUNDS == 0) {
                TIMED((restart = creat(draft, 0666)) >= 0);
                TIMED(write(restart, part, PAGE) == PAGE);
                TIMED(close(restart) == 0);
                TIMED(rename(draft, name) == 0);
            }
            exchange();
        }
        say("step");
        is_told = until_file && access(until_file, F_OK) == 0;
        MPI_Bcast(&is_told, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    MPI_Allreduce(MPI_IN_PLACE, &longest_call, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    report(longest_call);
}

/* Writes `count` files in all, laid out as OpenFOAM's are: processorRANK/TIME/FIELD, and a few more in
 * processorRANK/TIME/uniform. The figure is the time taken. */
static void solver(void) {
    enum { FILES_PER_STEP = 10, FIELDS = 8, UNITS_PER_STEP = 6000000 };
    char top[NAME_BYTES], time[2 * NAME_BYTES], uniform[3 * NAME_BYTES], name[4 * NAME_BYTES];
    double began = now_together();
    sprintf(top, "processor%d", rank);
    MUST(mkdir(top, 0777) == 0);
    for (long step = 0; step * FILES_PER_STEP * ranks < count; step++) {
        compute(UNITS_PER_STEP);
        exchange();
        sprintf(time, "%s/%ld", top, step), sprintf(uniform, "%s/uniform", time);
        MUST(mkdir(time, 0777) == 0 && mkdir(uniform, 0777) == 0);
        for (int file = 0; file < FILES_PER_STEP; file++) {
            size_t bytes = file < FIELDS ? 3 * PAGE : 512;
            sprintf(name, "%s/field%d", file < FIELDS ? time : uniform, file);
            compute(1), fill_block(bytes);
            MUST(access(name, F_OK) != 0);
            FILE *stream = fopen(name, "w");
            MUST(stream && fwrite(block, 1, bytes, stream) == bytes && fclose(stream) == 0);
        }
    }
    report(now_together() - began);
}

/* Appends `count` bytes in all, to a file for each rank. The figure is the time taken. */
static void history(void) {
    enum { STEPS = 32, UNITS_PER_STEP = 80000000 };
    char name[NAME_BYTES];
    double began = now_together();
    sprintf(name, "history.%d", rank);
    for (int step = 0; step < STEPS; step++) {
        compute(UNITS_PER_STEP);
        exchange();
        FILE *stream = fopen(name, "a");
        MUST(stream);
        for (long bytes = 0; bytes < count / STEPS / ranks; bytes += sizeof block) {
            compute(1), fill_block(sizeof block);
            MUST(fwrite(block, sizeof block, 1, stream) == 1);
        }
        MUST(fclose(stream) == 0);
    }
    report(now_together() - began);
}

static const char *numbered(char *name, const char *stem, long number) {
    sprintf(name, "%s.%ld", stem, number);
    return name;
}

/* Fails if the file is there already, as it would be after a wrong rollback. */
static void create(const char *name, size_t bytes) {
    int fd = open(name, O_WRONLY | O_CREAT | O_EXCL, 0666);
    MUST(fd >= 0 && (!bytes || write(fd, block, bytes) == (ssize_t)bytes) && close(fd) == 0);
}

/* Creates `count` empty files in the working directory, renames them all, and deletes them all, as mdtest
 * does. The figure is calls a second, with an open and its close as one. */
static void names(void) {
    char name[NAME_BYTES], other[NAME_BYTES];
    say("ready");
    wait_for(go_file);
    double began = now_together();
    for (long file = rank; file < count; file += ranks) create(numbered(name, "first", file), 0);
    for (long file = rank; file < count; file += ranks)
        MUST(rename(numbered(name, "first", file), numbered(other, "second", file)) == 0);
    for (long file = rank; file < count; file += ranks) MUST(unlink(numbered(name, "second", file)) == 0);
    report(3 * count / (now_together() - began));
}

/* Makes and deletes `count` temporary files in the working directory, and then waits to be rolled back. What
 * it appends to its log would be there twice if that were not done. */
static void temporaries(void) {
    char name[NAME_BYTES];
    FILE *log = fopen(numbered(name, "log", rank), "a");
    MUST(log);
    say("ready");
    wait_for(go_file);
    fill_block(PAGE);
    for (long file = rank; file < count; file += ranks) {
        create(numbered(name, "temporary", file), PAGE);
        MUST(unlink(name) == 0);
    }
    MUST(fputs("deleted\n", log) >= 0 && fclose(log) == 0);
    create(numbered(name, "result", rank), PAGE);
    say("deleted");
    wait_for(until_file);
}

int main(int argc, char **argv) {
    static const struct { const char *name; void (*run)(void); } loads[] = {
        {"calls", calls}, {"solver", solver}, {"history", history}, {"names", names}, {"temporaries", temporaries},
    };
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    setvbuf(stdout, NULL, _IOLBF, 0);
    for (int at = 2; at + 1 < argc; at += 2) {
        if (!strcmp(argv[at], "--count")) count = atol(argv[at + 1]);
        if (!strcmp(argv[at], "--state")) state_bytes = atol(argv[at + 1]);
        if (!strcmp(argv[at], "--go")) go_file = argv[at + 1];
        if (!strcmp(argv[at], "--until")) until_file = argv[at + 1];
    }
    value = rank + 1;
    for (size_t load = 0; load < sizeof loads / sizeof *loads; load++)
        if (!strcmp(argv[1], loads[load].name)) loads[load].run();
    say("checksum");
    return MPI_Finalize();
}
