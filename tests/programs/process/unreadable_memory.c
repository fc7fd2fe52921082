/* Stretches shared memory beyond its end, so that the kernel cannot read all of it, as when memory is short. */
#include "habit.h"
#include <sys/mman.h>

int main(void) {
    void *memory = mmap(NULL, 8 << 20, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    CHECK(mremap(memory, 8 << 20, 16 << 20, MREMAP_MAYMOVE) != MAP_FAILED);
    puts("stretched"), fflush(stdout);
    await_cue("end");
}
