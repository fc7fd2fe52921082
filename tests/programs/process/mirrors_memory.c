/* Sees the same shared memory at two addresses, as some ring buffers do. */
#include "habit.h"
#include <sys/mman.h>

int main(void) {
    void *first = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    CHECK(mremap(first, 0, 4096, MREMAP_MAYMOVE) != MAP_FAILED);
    await_cue("end");
}
