/* Latency, message rate and bandwidth between ranks 0 and 1; with more ranks, a halo exchange and an
 * all-to-all. A plain MPI program: run it under mpirun and under cutline, and compare. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { TRIALS = 7, WINDOW = 64, BYTES_MAX = 1 << 22 };
static int rank, ranks;
static char *out, *in;

static void ping_pong(int bytes) {
    if (rank == 0) MPI_Send(out, bytes, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
    MPI_Recv(in, bytes, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (rank == 1) MPI_Send(out, bytes, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
}

static void stream(int bytes) {
    MPI_Request requests[WINDOW];
    for (int i = 0; i < WINDOW; i++) {
        if (rank == 0) MPI_Isend(out, bytes, MPI_BYTE, 1, 0, MPI_COMM_WORLD, &requests[i]);
        if (rank == 1) MPI_Irecv(in, bytes, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &requests[i]);
    }
    MPI_Waitall(WINDOW, requests, MPI_STATUSES_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
}

static void halo(int bytes) {
    for (int way = -1; way <= 1; way += 2)
        MPI_Sendrecv(out, bytes, MPI_BYTE, (rank + ranks + way) % ranks, 0, in, bytes, MPI_BYTE,
                     (rank + ranks - way) % ranks, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Allreduce(out, in, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
}

static void all_to_all(int bytes) { MPI_Alltoall(out, bytes, MPI_BYTE, in, bytes, MPI_BYTE, MPI_COMM_WORLD); }

static int ascending(const void *a, const void *b) { return *(double *)a < *(double *)b ? -1 : 1; }

/* Microseconds for one step: the median of the trials. */
static double micros(void step(int), int bytes, int steps) {
    double trials[TRIALS];
    for (int trial = 0; trial < TRIALS; trial++) {
        MPI_Barrier(MPI_COMM_WORLD);
        double start = MPI_Wtime();
        for (int i = 0; i < steps; i++) step(bytes);
        trials[trial] = (MPI_Wtime() - start) / steps * 1e6;
    }
    qsort(trials, TRIALS, sizeof *trials, ascending);
    return trials[TRIALS / 2];
}

static void report(const char *what, double figure, const char *unit) {
    if (rank == 0) printf("%s %.2f %s | ", what, figure, unit);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    out = memset(malloc(BYTES_MAX), 1, BYTES_MAX);
    in = memset(malloc(BYTES_MAX), 1, BYTES_MAX);
    if (ranks == 2) {
        report("8B", micros(ping_pong, 8, 10000) / 2, "us");
        report("1K", micros(ping_pong, 1 << 10, 5000) / 2, "us");
        report("15K", micros(ping_pong, 15 << 10, 2000) / 2, "us");
        report("128K", micros(ping_pong, 128 << 10, 500) / 2, "us");
        report("1M", micros(ping_pong, 1 << 20, 100) / 2, "us");
        report("9K halo", micros(halo, 9 << 10, 2000), "us");
        report("1M swap", micros(all_to_all, 1 << 20, 50), "us");
        report("rate", WINDOW / micros(stream, 8, 300), "M/s");
        report("1M stream", WINDOW * 1048.576 / micros(stream, 1 << 20, 3), "GB/s");
    } else {
        report("halo", micros(halo, 4 << 10, 4000 / ranks), "us");
        report("all-to-all", micros(all_to_all, 4 << 10, 1 + 400 / ranks), "us");
        report("transpose", micros(all_to_all, BYTES_MAX / ranks, 10), "us");
    }
    if (rank == 0) puts("");
    MPI_Finalize();
}
