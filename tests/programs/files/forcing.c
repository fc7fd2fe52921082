/* Reads one record of a forcing file in each step. HOW says in what way: "open" keeps it open, "fortran" does so for
 * reading and writing, "mapped" maps it privately, and "late" first opens it when the test asks for the end. */
#include "habit.h"

#include <sys/mman.h>

static void step(int number) {
    static int fd = -1;
    static const char *mapped;
    const char *how = getenv("HOW");
    char record[8] = {0};
    if (fd < 0 && (strcmp(how, "late") != 0 || number == 99)) {
        MUST((fd = open("forcing", strcmp(how, "fortran") == 0 ? O_RDWR : O_RDONLY)) >= 0);
        if (strcmp(how, "mapped") == 0) mapped = mmap(NULL, 100 * 4096, PROT_READ, MAP_PRIVATE, fd, 0), close(fd);
    }
    if (mapped) memcpy(record, mapped + number * 4096, sizeof record);
    else if (fd >= 0) MUST(pread(fd, record, sizeof record, number * 4096) == sizeof record);
    witness(record, sizeof record);
    pace();
}
