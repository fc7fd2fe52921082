/* Times messages between two ranks, each on a core of its own. Prints the median of many short trials:
 * one-way latency in microseconds, millions of small messages a second, and GB/s in messages of 1 MB. */
#define _GNU_SOURCE
#include <mpi.h>
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

enum { TRIALS = 101, SMALL_WINDOW = 64, LARGE_WINDOW = 8, LARGE_WORDS = 1 << 17 };
static int rank;
static uint64_t buffers[LARGE_WINDOW * LARGE_WORDS];
static uint64_t serial; /* every message begins and ends with the next number */

static void check(uint64_t found, uint64_t expected) {
    if (found == expected) return;
    fprintf(stderr, "WRONG ANSWER: message %lu came instead of %lu\n", found, expected);
    MPI_Abort(MPI_COMM_WORLD, 1);
}

static void pass_from(int sender) {
    uint64_t word = rank == sender ? serial : ~serial;
    if (rank == sender) MPI_Send(&word, 1, MPI_UINT64_T, 1 - rank, 0, MPI_COMM_WORLD);
    else MPI_Recv(&word, 1, MPI_UINT64_T, sender, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    check(word, serial++);
}

static void ping_pong(void) {
    pass_from(0);
    pass_from(1);
}

static void stream(int window, int words) {
    MPI_Request requests[SMALL_WINDOW];
    for (int i = 0; i < window; i++) {
        uint64_t *message = buffers + i * words;
        if (rank == 0) {
            message[0] = message[words - 1] = serial + i;
            MPI_Isend(message, words, MPI_UINT64_T, 1, 0, MPI_COMM_WORLD, &requests[i]);
        } else {
            MPI_Irecv(message, words, MPI_UINT64_T, 0, 0, MPI_COMM_WORLD, &requests[i]);
        }
    }
    MPI_Waitall(window, requests, MPI_STATUSES_IGNORE);
    for (int i = 0; i < window; i++) {
        check(buffers[i * words], serial);
        check(buffers[(i + 1) * words - 1], serial++);
    }
    pass_from(1);
}

static void stream_small(void) { stream(SMALL_WINDOW, 1); }
static void stream_large(void) { stream(LARGE_WINDOW, LARGE_WORDS); }

static int ascending(const void *a, const void *b) { return *(double *)a < *(double *)b ? -1 : 1; }

static double micros(void step(void), int steps) {
    double trials[TRIALS];
    for (int trial = 0; trial < TRIALS; trial++) {
        double start = MPI_Wtime();
        for (int i = 0; i < steps; i++) step();
        trials[trial] = (MPI_Wtime() - start) / steps * 1e6;
    }
    qsort(trials, TRIALS, sizeof *trials, ascending);
    return trials[TRIALS / 2];
}

static void take_a_core(void) {
    cpu_set_t allowed, mine;
    sched_getaffinity(0, sizeof allowed, &allowed);
    CPU_ZERO(&mine);
    for (int core = 0, seen = 0; core < CPU_SETSIZE; core++)
        if (CPU_ISSET(core, &allowed) && seen++ == rank % CPU_COUNT(&allowed)) CPU_SET(core, &mine);
    sched_setaffinity(0, sizeof mine, &mine);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    take_a_core();
    for (size_t i = 0; i < LARGE_WINDOW * LARGE_WORDS; i++) buffers[i] = i * 0x9e3779b97f4a7c15u;
    double latency = micros(ping_pong, 200) / 2;
    double rate = SMALL_WINDOW / micros(stream_small, 10);
    double bandwidth = LARGE_WINDOW * LARGE_WORDS * sizeof *buffers / 1e3 / micros(stream_large, 2);
    if (rank == 0) printf("%f %f %f\n", latency, rate, bandwidth);
    MPI_Finalize();
}
