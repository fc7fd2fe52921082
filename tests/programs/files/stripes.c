/* `slabs` for MooseFS, where two clients that meet in one 64 MiB chunk of a file can stall for half a minute.
 * Each pair of ranks appends to and overwrites a chunk of its own, all at once. Then the ranks take turns at
 * neighbouring words of the head, so that the undo records of several clients cover the same bytes. */
#include "habit.h"

enum { PART = 20000, CHUNK = 64 << 20, LAP = 5 };

static void step(int number) {
    static char part[PART];
    off_t stripe = 4096 + rank / 2 * (off_t)CHUNK;
    int fd = open("history", O_RDWR | O_CREAT, 0644);
    for (int record = 0; record < 2; record++) {
        off_t offset = stripe + 16 + ((number % LAP * 2 + record) * 2 + rank % 2) * (off_t)PART;
        bump(fd, stripe + rank % 2 * 8);
        memset(part, digest % 251, PART);
        MUST(pwrite(fd, part, PART, offset) == PART);
        if (record == rank % 2) pace();
    }
    MUST(close(fd) == 0);
    for (int turn = 0; turn < ranks; turn++) {
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank != (number + turn) % ranks) continue;
        fd = open("history", O_RDWR);
        bump(fd, rank * 8);
        MUST(close(fd) == 0);
    }
}
