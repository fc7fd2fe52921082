/* Each step writes a file and reads it back through a private mapping, so the file soon differs from what
 * was mapped at the cut. */
#include "habit.h"
#include <fcntl.h>
#include <sys/mman.h>

int main(void) {
    char name[] = "input.XXXXXX";
    int fd = mkstemp(name);
    /* Saved first, which keeps the mapping waiting. */
    static char ballast[32 << 20];
    memset(ballast, 1, sizeof ballast);
    long step = 0;
    THROUGH_THE_FAULTS {
        step += *(volatile char *)&ballast[step % 100];
        CHECK(pwrite(fd, &step, sizeof step, 0) == sizeof step);
        long *mapped = mmap(NULL, sizeof step, PROT_READ, MAP_PRIVATE, fd, 0);
        usleep(2000);
        CHECK(*mapped == step && munmap(mapped, sizeof step) == 0);
    }
    CHECK(unlink(name) == 0);
    return passed();
}
