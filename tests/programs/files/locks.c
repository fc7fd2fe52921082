/* Counters that ranks update under a lock, with no message between them; and a lock held all along. */
#include "habit.h"

#include <sys/file.h>

static void count(int fd) {
    long value = 0;
    MUST(pread(fd, &value, sizeof value, 0) >= 0);
    value++;
    if (rank == 0 && value % 8 == 0) pace();
    MUST(pwrite(fd, &value, sizeof value, 0) == sizeof value);
}

static void step(int number) {
    static int by_range, by_file, claim;
    if (number == 0) {
        by_range = open("by_range", O_RDWR | O_CREAT, 0644), by_file = open("by_file", O_RDWR | O_CREAT, 0644);
        MUST((claim = open(text("claim.%d", rank), O_WRONLY | O_CREAT, 0644)) > 0 && lockf(claim, F_TLOCK, 0) == 0);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    for (int round = 0; round < 5; round++) {
        MUST(lockf(by_range, F_LOCK, 8) == 0), count(by_range), MUST(lockf(by_range, F_ULOCK, 8) == 0);
        MUST(flock(by_file, LOCK_EX) == 0), count(by_file), MUST(flock(by_file, LOCK_UN) == 0);
    }
    pace();

    /* Overwriting makes the journal read the file, which must not cost the lock. */
    MUST(pwrite(claim, &number, sizeof number, 0) == sizeof number);
    /* Nor must an `open` that fails. */
    if (number == 0 && geteuid() != 0) {
        MUST(fchmod(claim, 0444) == 0 && open(text("claim.%d", rank), O_RDONLY | O_TRUNC) < 0 && fchmod(claim, 0644) == 0);
    }
    if (number == 0) MPI_Barrier(MPI_COMM_WORLD);
    int neighbours = open(text("claim.%d", (rank + 1) % ranks), O_RDWR);
    MUST(lockf(neighbours, F_TEST, 0) != 0);
    close(neighbours);
}
