// Writes two series of history files, of about BYTES each over all ranks. Usage: history CUES BYTES
// Ranks, files and writes all differ in size. Files in the directory CUES say how far it is, and when to go on.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { FILES = 50 };

static char bytes[2 << 20], path[4096];
static const char *cues;
static int rank, ranks;

static void check(int is_fine) {
    if (!is_fine) perror(path), exit(1);
}

static void write_series(const char *series, double total, int rest_us) {
    double mean = total * (rank + 1) / (ranks * (ranks + 1) / 2) / FILES;
    for (int step = 0; step < FILES; step++) {
        snprintf(path, sizeof path, "%s.%d.%d", series, rank, step);
        int file = open(path, O_CREAT | O_WRONLY | O_TRUNC, 0644);
        double draw = drand48();
        for (long left = 3 * draw * draw * mean, size; left > 0; left -= size) {
            size = 1 + lrand48() % (1 << 20);
            size = 1 + (size >> lrand48() % 12);
            if (size > left) size = left;
            check(write(file, bytes + lrand48() % (1 << 19), size) == size);
        }
        check(pwrite(file, &step, 4, 0) == 4 && !close(file));
        usleep(rest_us);
        MPI_Barrier(MPI_COMM_WORLD);
    }
}

static void tell_and_await(const char *told, const char *awaited) {
    if (rank == 0) {
        snprintf(path, sizeof path, "%s/%s", cues, told);
        check(!close(open(path, O_CREAT | O_WRONLY, 0644)));
        snprintf(path, sizeof path, "%s/%s", cues, awaited);
        while (access(path, F_OK)) usleep(2000);
    }
    MPI_Barrier(MPI_COMM_WORLD);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    cues = argv[1];
    srand48(rank);
    for (size_t i = 0; i < sizeof bytes; i++) bytes[i] = lrand48();
    write_series("first", atof(argv[2]), 20000);
    tell_and_await("first", "go");
    write_series("second", atof(argv[2]), 0);
    tell_and_await("second", "end");
    return MPI_Finalize();
}
