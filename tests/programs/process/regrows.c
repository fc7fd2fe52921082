/* Grows a mapping whose middle was inaccessible for a while, and which has no room to grow where it is. */
#include "habit.h"
#include <sys/mman.h>

enum { PART = 1 << 20 };

int main(void) {
    char *array = mmap(NULL, 5 * PART, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (int i = 0; i < 3; i++) array[i * PART] = 1 + i;
    CHECK(mprotect(array + PART, PART, PROT_NONE) == 0);
    puts("waiting"), fflush(stdout);
    await_cue("end");
    CHECK(mremap(array, 3 * PART, 4 * PART, MREMAP_MAYMOVE) == MAP_FAILED && errno == EFAULT);
    CHECK(mprotect(array + PART, PART, PROT_READ | PROT_WRITE) == 0);
    CHECK(mremap(array, 3 * PART, 4 * PART, 0) == MAP_FAILED && errno == ENOMEM);
    char *moved = mremap(array, 3 * PART, 8 * PART, MREMAP_MAYMOVE);
    CHECK(moved != MAP_FAILED && moved != array);
    for (int i = 0; i < 8; i++) CHECK(moved[i * PART]++ == (i < 3 ? 1 + i : 0));
    return passed();
}
