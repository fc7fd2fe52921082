/* The frame of a program that exercises one part of MPI. It defines step(), which runs many times.
 *
 * Whatever step() passes to note() goes into a digest, which rank 0 prints now and then for every rank. So
 * two runs print the same only if every rank saw the same bits. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "cues.h"

#define WORLD MPI_COMM_WORLD
#define REQUIRE(fact) ((fact) ? (void)0 : fail(#fact, __LINE__))
#define NOTE(value) note(&(value), sizeof(value))

static int rank, size, left, right;
static uint64_t digest;

static void step(int number);

static void fail(const char *fact, int line) {
    fprintf(stderr, "rank %d, line %d: it is not true that %s\n", rank, line, fact);
    MPI_Abort(WORLD, 99);
}

static void note(const void *bytes, size_t length) {
    for (size_t i = 0; i < length; i++) digest = (digest ^ ((const unsigned char *)bytes)[i]) * 0x100000001b3;
}

/* Numbers of such different sizes that their sum depends on the order of adding. */
static void fill(double *values, int count, uint64_t seed) {
    uint64_t state = seed * 1000 + rank;
    for (int i = 0; i < count; i++) {
        state = state * 6364136223846793005 + 1442695040888963407;
        values[i] = (double)(int32_t)(state >> 32) / (1 + (state >> 8) % 99991);
    }
}

/* One rank after another falls behind, so that cuts find the rest inside MPI, with messages under way. */
static inline void dawdle(void) {
    static int turn;
    if (turn++ % size == rank) pace();
}

static void report(int number) {
    uint64_t digests[64];
    MPI_Gather(&digest, 1, MPI_UINT64_T, digests, 1, MPI_UINT64_T, 0, WORLD);
    for (int i = 0; rank == 0 && i < size; i++) printf("step %d rank %d: %016lx\n", number, i, digests[i]);
    fflush(stdout);
}

#ifndef THREAD_LEVEL
#define THREAD_LEVEL MPI_THREAD_SINGLE
#endif

int main(int argc, char **argv) {
    int level;
    MPI_Init_thread(&argc, &argv, THREAD_LEVEL, &level);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &size);
    REQUIRE(level >= THREAD_LEVEL);
    left = (rank + size - 1) % size;
    right = (rank + 1) % size;

    double clock = MPI_Wtime();
    for (int number = 0; number < STEPS; number++) {
        step(number);
        if (number % 50 == 49) report(number);
        double now = MPI_Wtime();
        REQUIRE(now >= clock);
        clock = now;
    }
    await_cue("end");
    MPI_Finalize();
    return 0;
}
