/* The frame of a program with one file habit. The program defines `step`, which is called again and again on
 * every rank, and passes all that it reads back to `witness`. A digest of that is printed after each step, so
 * a file that is wrong for a moment shows, as well as one that is wrong at the end. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <mpi.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "cues.h"

#define MUST(condition) ((condition) ? (void)0 : fail(#condition, __LINE__))

static int rank, ranks;
static uint64_t digest;

static void step(int number);

static void fail(const char *condition, int line) {
    fprintf(stderr, "rank %d, line %d: %s is false (%s)\n", rank, line, condition, strerror(errno));
    exit(1);
}

static void witness(const void *bytes, size_t count) {
    for (size_t at = 0; at < count; at++) digest = (digest ^ ((const uint8_t *)bytes)[at]) * 1099511628211u;
}

static void witness_number(int64_t number) { witness(&number, sizeof number); }

/* The size and the last bytes, which is where a repeated append would show. */
static void witness_file(const char *path) {
    char tail[256];
    int fd = open(path, O_RDONLY);
    MUST(fd >= 0);
    off_t size = lseek(fd, 0, SEEK_END);
    witness_number(size);
    witness(tail, pread(fd, tail, sizeof tail, size > 256 ? size - 256 : 0));
    close(fd);
}

/* Like sprintf. The last eight results stay valid. */
static const char *text(const char *format, ...) {
    static char results[8][256];
    static unsigned next;
    char *result = results[next++ % 8];
    va_list arguments;
    va_start(arguments, format);
    vsnprintf(result, sizeof results[0], format, arguments);
    va_end(arguments);
    return result;
}

static void put(int fd, const char *line) { MUST(write(fd, line, strlen(line)) == (ssize_t)strlen(line)); }

/* Reads, changes and writes back one word: wrong for good if it is ever done twice, or lost. */
static void bump(int fd, off_t offset) {
    uint64_t word = 0;
    MUST(pread(fd, &word, sizeof word, offset) >= 0);
    witness_number(word);
    word = word * 31 + 7;
    MUST(pwrite(fd, &word, sizeof word, offset) == sizeof word);
}

int main(int count, char **arguments) {
    MPI_Init(&count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    const int steps = atoi(arguments[1]);
    for (int number = 0; number < steps; number++) {
        uint64_t all;
        step(number);
        /* Slack for a test on a slow machine: the second half is drawn out until the test asks for the end.
         * One commit can take half a minute there, so the last steps of a long run are drawn out the most. */
        int waits = steps >= 40 && steps - number <= 12 ? 400 : 2 * number > steps ? 40 : 0;
        while (waits--) pace();
        MPI_Allreduce(&digest, &all, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
        if (rank == 0) printf("step %d %016lx\n", number, all), fflush(stdout);
    }
    return MPI_Finalize();
}
