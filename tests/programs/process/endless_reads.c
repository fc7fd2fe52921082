/* Spends nearly all its time in long calls that only a signal would make short, in each way until the cue of that name. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/random.h>
#include <sys/uio.h>
#include <unistd.h>

#include "cues.h"

enum { BYTES = 8 << 20 };
static char field[BYTES];

#define REPEAT(name, ...) \
    puts("by " #name), fflush(stdout); \
    while (!cued(#name)) \
        if (name(__VA_ARGS__) != BYTES) puts("short")

static ssize_t strong_random(void) { return getrandom(field, BYTES, GRND_RANDOM); }

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    int noise = open("/dev/urandom", O_RDONLY), zeros = open("/dev/zero", O_RDONLY);
    struct iovec halves[] = {{field, BYTES / 2}, {field + BYTES / 2, BYTES / 2}};
    REPEAT(getrandom, field, BYTES, 0);
    REPEAT(strong_random);
    REPEAT(read, noise, field, BYTES);
    REPEAT(pread, zeros, field, BYTES, 0);
    REPEAT(readv, noise, halves, 2);
    return MPI_Finalize();
}
