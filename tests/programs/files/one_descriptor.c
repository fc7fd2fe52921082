/* Threads of rank 1 share one descriptor, and count each record that is not read, or written, exactly once. Rank 0 keeps
 * changing a file, so that it has done so whenever it is the first to cut. The argument is "read" or "write".
 * build with: -pthread */
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "cues.h"

enum { THREADS = 16, RECORDS = 20000 };
static int file, numbers[RECORDS];
static _Atomic int seen[RECORDS], next;

static void *read_records(void *unused) {
    for (int number; read(file, &number, sizeof number) == sizeof number;) seen[number]++;
    return unused;
}

static void *write_records(void *unused) {
    for (int number; (number = next++) < RECORDS && write(file, &number, sizeof number) == sizeof number;) continue;
    return unused;
}

static void one_round(int writes) {
    pthread_t threads[THREADS];
    off_t start = lseek(file, sizeof(int), writes ? SEEK_END : SEEK_SET);
    next = 0;
    for (int i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, writes ? write_records : read_records, NULL);
    for (int i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
    if (writes && pread(file, numbers, sizeof numbers, start) == sizeof numbers)
        for (int i = 0; i < RECORDS; i++) seen[numbers[i]]++;
    for (int i = 0; i < RECORDS; seen[i++] = 0)
        if (seen[i] != 1) printf("record %d: %d times\n", i, seen[i]);
}

int main(int argc, char **argv) {
    int rank, writes = !strcmp(argv[1], "write");
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    file = open(rank == 1 || writes ? "records" : "progress", O_RDWR | O_CREAT, 0644);
    for (int i = 0; i < RECORDS; i++) numbers[i] = i;
    if (rank == 1 && pwrite(file, numbers, sizeof numbers, sizeof(int)) < 0) return 1;
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) puts("begun"), fflush(stdout);
    while (!cued("end"))
        if (rank == 1) one_round(writes);
        else if (pwrite(file, "head", 4, 0) < 0 || usleep(100)) return 1;
    return MPI_Finalize();
}
