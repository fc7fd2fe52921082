/* Times messages, with each rank on a core of its own. A plain MPI program: run it under mpirun and under cutline, and
 * compare. With words on its command line, it runs only the cases whose names begin with one of them. Every figure is
 * microseconds for one step, the median of the trials. A message whose first or last word is wrong ends the run with 99. */
#define _GNU_SOURCE
#include <mpi.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { TRIALS = 15, WINDOW = 64, WORDS_MAX = 1 << 20 };
static const double TRIAL_SECONDS = 0.004;
static int rank, ranks;
static long *out, *in, serial;

/* A model packs what it sends and reads what it receives, so the bytes are in its cache and have to move. */
static void fill(long *message, int words, long value) {
    for (int at = 0; at < words; at += 8) message[at] = value;
    message[words - 1] = value;
}

static void expect(const long *message, int words, long value) {
    long wrong = message[words - 1] ^ value;
    for (int at = 0; at < words; at += 8) wrong |= message[at] ^ value;
    if (wrong) MPI_Abort(MPI_COMM_WORLD, 99);
}

static void ping_pong(int words) {
    for (int sender = 0; sender < 2; sender++) {
        if (rank == sender) fill(out, words, serial), MPI_Send(out, words, MPI_LONG, 1 - rank, 0, MPI_COMM_WORLD);
        else MPI_Recv(in, words, MPI_LONG, sender, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE), expect(in, words, serial);
    }
}

static void stream(int words) {
    MPI_Request requests[WINDOW];
    int window = words * WINDOW <= WORDS_MAX ? WINDOW : WORDS_MAX / words;
    for (int i = 0; i < window; i++) {
        long *message = (rank == 0 ? out : in) + i * words;
        if (rank == 1) MPI_Irecv(message, words, MPI_LONG, 0, 0, MPI_COMM_WORLD, &requests[i]);
        else *message = serial + i, MPI_Isend(message, words, MPI_LONG, 1, 0, MPI_COMM_WORLD, &requests[i]);
    }
    MPI_Waitall(window, requests, MPI_STATUSES_IGNORE);
    for (int i = 0; i < window && rank == 1; i++) expect(in + i * words, 1, serial + i);
    MPI_Barrier(MPI_COMM_WORLD);
}

static void halo(int words) {
    MPI_Request requests[8];
    const int ways[4] = {1, -1, 4, -4};
    for (int i = 0; i < 4; i++)
        MPI_Irecv(in + i * words, words, MPI_LONG, (rank + 4 * ranks - ways[i]) % ranks, i, MPI_COMM_WORLD, &requests[i]);
    for (int i = 0; i < 4; i++) {
        fill(out + i * words, words, serial + i);
        MPI_Isend(out + i * words, words, MPI_LONG, (rank + 4 * ranks + ways[i]) % ranks, i, MPI_COMM_WORLD, &requests[4 + i]);
    }
    MPI_Waitall(8, requests, MPI_STATUSES_IGNORE);
    for (int i = 0; i < 4; i++) expect(in + i * words, words, serial + i);
}

static void allreduce(int words) {
    fill(out, words, serial);
    MPI_Allreduce(out, in, words, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    expect(in, words, serial * ranks);
}

static void all_to_all(int words) {
    for (int to = 0; to < ranks; to++) fill(out + to * words, words, serial + rank);
    MPI_Alltoall(out, words, MPI_LONG, in, words, MPI_LONG, MPI_COMM_WORLD);
    for (int from = 0; from < ranks; from++) expect(in + from * words, words, serial + from);
}

static int ascending(const void *a, const void *b) { return *(double *)a < *(double *)b ? -1 : 1; }

static double seconds_per_step(void step(int), int words, int steps) {
    MPI_Barrier(MPI_COMM_WORLD);
    double start = MPI_Wtime();
    for (int i = 0; i < steps; i++) step(words), serial++;
    double taken = (MPI_Wtime() - start) / steps;
    MPI_Allreduce(MPI_IN_PLACE, &taken, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    return taken;
}

static void measure(char **wanted, const char *kind, void step(int), int bytes) {
    char name[32];
    snprintf(name, sizeof name, bytes < 1024 ? "%s:%dB" : "%s:%dK", kind, bytes < 1024 ? bytes : bytes >> 10);
    int is_wanted = !*wanted, words = bytes / sizeof(long);
    for (; *wanted; wanted++) is_wanted |= !strncmp(name, *wanted, strlen(*wanted));
    if (!is_wanted || (long)words * ranks > WORDS_MAX) return;
    seconds_per_step(step, words, 20);
    double trials[TRIALS], length = getenv("SECONDS_EACH") ? atof(getenv("SECONDS_EACH")) / TRIALS : TRIAL_SECONDS;
    int steps = 2 + length / seconds_per_step(step, words, 20);
    for (int trial = 0; trial < TRIALS; trial++) trials[trial] = seconds_per_step(step, words, steps);
    qsort(trials, TRIALS, sizeof *trials, ascending);
    if (rank == 0) printf("%s %.3f\n", name, trials[TRIALS / 2] * 1e6);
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
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    take_a_core();
    out = memset(malloc(WORDS_MAX * sizeof(long)), 1, WORDS_MAX * sizeof(long));
    in = memset(malloc(WORDS_MAX * sizeof(long)), 1, WORDS_MAX * sizeof(long));
    const int sizes[] = {8, 128, 1 << 10, 4 << 10, 16 << 10, 64 << 10, 256 << 10, 1 << 20};
    for (int i = 0; i < 8 && ranks == 2; i++) measure(argv + 1, "round-trip", ping_pong, sizes[i]);
    for (int i = 0; i < 8 && ranks == 2; i += i ? 5 : 2) measure(argv + 1, "stream", stream, sizes[i]);
    for (int i = 2; i < 7 && ranks > 2; i++) measure(argv + 1, "halo", halo, sizes[i]);
    for (int i = 0; i < 6; i += 2) measure(argv + 1, "allreduce", allreduce, sizes[i]);
    for (int i = 0; i < 8 && ranks > 2; i += 2) measure(argv + 1, "alltoall", all_to_all, sizes[i]);
    MPI_Finalize();
}
