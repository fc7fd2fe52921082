/* Has arrays for the largest grid that it could be given, together larger than the machine, and uses a little of each. */
#include "habit.h"
#include <sys/mman.h>
#include <sys/sysinfo.h>

enum { ARRAYS = 4 };

int main(void) {
    struct sysinfo machine;
    volatile char *arrays[ARRAYS];
    sysinfo(&machine);
    size_t size = (machine.totalram + machine.totalswap) * machine.mem_unit / 3;
    for (int i = 0; i < ARRAYS; i++) CHECK((arrays[i] = malloc(size)) != NULL);
    for (int i = 0; i < ARRAYS; i++) arrays[i][0] = arrays[i][size / 2] = arrays[i][size - 1] = 1 + i;
    puts("waiting"), fflush(stdout);
    await_cue("end");
    for (int i = 0; i < ARRAYS; i++) {
        CHECK(arrays[i][0] == 1 + i && arrays[i][size / 2] == 1 + i && arrays[i][size - 1] == 1 + i && !arrays[i][size / 4]);
        /* Only what lies in one region can be moved. */
        void *grown = mremap((void *)((size_t)arrays[i] & -4096), size, size + (1 << 20), MREMAP_MAYMOVE);
        CHECK(grown != MAP_FAILED);
    }
    return passed();
}
