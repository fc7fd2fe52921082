/* Begins to fill one large array without holes and another with many, and then grows both. */
#include "habit.h"
#include <sys/mman.h>

enum { MB = 1 << 20 };

static char *map(uintptr_t address) {
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE;
    return mmap((void *)address, 96 * MB, PROT_READ | PROT_WRITE, flags, -1, 0);
}

int main(void) {
    await_cue("begin");
    char *sparse = map(0x200000000000), *dense = map(0x210000000000);
    for (int at = 0; at < 48 * MB; at += MB / 16) sparse[at] = 1;
    memset(dense, 2, 48 * MB);
    puts("filled"), fflush(stdout);
    await_cue("grow");
    sparse = mremap(sparse, 96 * MB, 128 * MB, MREMAP_MAYMOVE);
    dense = mremap(dense, 96 * MB, 128 * MB, MREMAP_MAYMOVE);
    CHECK(sparse != MAP_FAILED && dense != MAP_FAILED);
    THROUGH_THE_FAULTS { CHECK(sparse[MB] == 1 && dense[48 * MB - 1] == 2 && !dense[48 * MB]); }
    return passed();
}
