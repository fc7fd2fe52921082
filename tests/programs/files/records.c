/* Each rank rewrites its own records of one direct-access file, which grows in the first step, and never meets another. */
#include "habit.h"

enum { RECORDS = 40, RECORD_BYTES = 1000 };

static void step(int number) {
    char record[RECORD_BYTES];
    for (long at = rank; at < RECORDS * ranks; at += ranks) {
        int fd = open("records", O_RDWR | O_CREAT, 0644);
        memset(record, 0, sizeof record);
        MUST(pread(fd, record, sizeof record, at * sizeof record) >= 0);
        witness(record, 1), record[0]++;
        MUST(pwrite(fd, record, sizeof record, at * sizeof record) == sizeof record && close(fd) == 0);
    }
}
