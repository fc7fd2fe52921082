/* Rewrites all of its memory, as fast as it can, and checks every word before it does. */
#include "habit.h"
#include <sys/mman.h>

int main(int count, char **arguments) {
    size_t words = (size_t)atoi(arguments[1]) << 17;
    await_cue("begin");
    int sharing = strcmp(arguments[2], "shared") ? MAP_PRIVATE : MAP_SHARED;
    uint64_t *state = mmap(NULL, words * 8, PROT_READ | PROT_WRITE, sharing | MAP_ANONYMOUS, -1, 0), lap = 0;
    for (size_t at = 0; at < words; at++) state[at] = at * 0x9e3779b97f4a7c15;
    puts("filled"), fflush(stdout);
    THROUGH_THE_FAULTS {
        uint64_t wrong = 0;
        for (size_t at = 0; at < words; at++) wrong |= state[at]++ ^ (at * 0x9e3779b97f4a7c15 + lap);
        CHECK(!wrong);
        lap++;
    }
    return passed();
}
