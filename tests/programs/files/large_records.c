/* large_records append|threads: passes records of 5 MiB through one file, each in a single call, and prints how many are not
 * whole. Either all ranks append them, or the threads of one rank write them through one descriptor. Threads read them back. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

enum { BYTES = 5 << 20, EACH = 6, THREADS = 4 };

static int fd, appends;
static atomic_int whole, mixed;
static pthread_barrier_t together;

static void *write_records(void *writer) {
    char *record = malloc(BYTES);
    struct iovec halves[] = {{record, BYTES / 2}, {record + BYTES / 2, BYTES / 2}};
    for (int number = 0; number < EACH; number++) {
        memset(record, 1 + (long)writer * EACH + number, BYTES);
        appends ? MPI_Barrier(MPI_COMM_WORLD) : pthread_barrier_wait(&together);
        ssize_t count = number % 3 == 0 ? write(fd, record, BYTES)
            : number % 3 == 1           ? writev(fd, halves, 2)
                                        : pwritev2(fd, halves, 2, -1, appends ? RWF_APPEND : 0);
        if (count != BYTES) exit(1);
    }
    return NULL;
}

static void *read_records(void *unused) {
    char *record = malloc(BYTES);
    struct iovec halves[] = {{record, BYTES / 2}, {record + BYTES / 2, BYTES / 2}};
    pthread_barrier_wait(&together);
    for (int number = 0;; number++) {
        ssize_t count = number % 2 ? read(fd, record, BYTES) : readv(fd, halves, 2);
        if (count <= 0) return unused;
        *(count == BYTES && record[0] && !memcmp(record, record + 1, BYTES - 1) ? &whole : &mixed) += 1;
    }
}

static void in_threads(void *(*work)(void *)) {
    pthread_t threads[THREADS];
    for (long index = 0; index < THREADS; index++) pthread_create(&threads[index], NULL, work, (void *)index);
    for (int index = 0; index < THREADS; index++) pthread_join(threads[index], NULL);
}

int main(int count, char **arguments) {
    int rank;
    MPI_Init(&count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    pthread_barrier_init(&together, NULL, THREADS);
    appends = !strcmp(arguments[1], "append");
    fd = open("records", O_RDWR | O_CREAT | (appends ? O_APPEND : 0), 0644);
    appends ? (void)write_records((void *)(long)rank) : in_threads(write_records);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
        lseek(fd, 0, SEEK_SET);
        in_threads(read_records);
        printf("%d whole, %d mixed, ending at %ld\n", whole, mixed, lseek(fd, 0, SEEK_CUR));
        unlink("records");
    }
    return MPI_Finalize();
}
