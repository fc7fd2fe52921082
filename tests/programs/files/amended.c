/* Keeps a forcing file open for reading. When the test says so, or else at the end, it stores to the file through a mapping. */
#include "habit.h"

#include <sys/mman.h>

static void step(int number) {
    static int fd = -1;
    char record[8];
    if (fd < 0) MUST((fd = open("forcing", O_RDONLY)) >= 0);
    MUST(pread(fd, record, sizeof record, (number + 1) * 4096) == sizeof record);
    witness(record, sizeof record);
    if (cued("amend") || number == 99) {
        int writable = open("forcing", O_RDWR);
        char *start = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, writable, 0);
        MUST(start != MAP_FAILED);
        *start = 2;
        MUST(munmap(start, 4096) == 0 && close(writable) == 0);
    }
    pace();
}
