/* The first and the last rank fill alternate records of a file that stays open. Neither reads it, and no byte is
 * written twice, so an NFS client sends just what was written and needs no lock. */
#include "habit.h"

static void step(int number) {
    static int fd;
    const int record_bytes = atoi(getenv("RECORD_BYTES"));
    while (!cued(text("step.%d", number))) usleep(200000);
    if (number == 0 && rank == 0) {
        fd = creat("records", 0666);
        MUST(ftruncate(fd, atoi(getenv("FILE_BYTES"))) == 0 && close(fd) == 0);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank != 0 && rank != ranks - 1) return;
    if (number == 0) MUST((fd = open("records", O_WRONLY)) >= 0);
    char record[record_bytes];
    memset(record, 'a' + number, record_bytes);
    MUST(pwrite(fd, record, record_bytes, (2 * number + (rank > 0)) * record_bytes) == record_bytes);
}
