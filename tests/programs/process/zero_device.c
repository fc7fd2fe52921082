/* Gets memory in the old way, by mapping /dev/zero. */
#include "habit.h"
#include <fcntl.h>
#include <sys/mman.h>

enum { WORDS = 1 << 17 };

int main(void) {
    int fd = open("/dev/zero", O_RDWR);
    volatile long *field = mmap(NULL, WORDS * sizeof(long), PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0);
    CHECK(field != MAP_FAILED && close(fd) == 0);
    long lap = 0;
    THROUGH_THE_FAULTS {
        for (long word = 0; word < WORDS; word += 100) CHECK(field[word]++ == lap);
        lap++, pace();
    }
    return passed();
}
