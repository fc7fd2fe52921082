/* All ranks write their parts of one file without meeting, appending a record to it and updating its head. */
#include "habit.h"

enum { PART = 20000 };

static void step(int number) {
    static char part[PART];
    int fd = open(text("history.%d", number / 50 % 2), O_RDWR | O_CREAT, 0644);
    for (int record = 0; record < 4; record++) {
        off_t offset = 4096 + ((number % 50 * 4 + record) * ranks + rank) * (off_t)PART;
        bump(fd, rank * 8);
        memset(part, digest % 251, PART);
        MUST(pwrite(fd, part, PART, offset) == PART);
        if (record == rank % 4) pace();
    }
    close(fd);
}
