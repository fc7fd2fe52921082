/* Opens one end of a pipe a second time. Each opening has flags of its own. */
#include "habit.h"

#include <fcntl.h>

int main(void) {
    int ends[2];
    char path[32], byte;
    CHECK(pipe(ends) == 0);
    sprintf(path, "/proc/self/fd/%d", ends[0]);
    int second = open(path, O_RDONLY | O_NONBLOCK);
    THROUGH_THE_FAULTS {
        CHECK(!(fcntl(ends[0], F_GETFL) & O_NONBLOCK) && read(second, &byte, 1) < 0 && errno == EAGAIN);
        CHECK(write(ends[1], "ab", 2) == 2);
        pace();
        CHECK(read(ends[0], &byte, 1) == 1 && byte == 'a' && read(second, &byte, 1) == 1 && byte == 'b');
    }
    return passed();
}
