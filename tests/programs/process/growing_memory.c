/* The heap, the stack and a mapping all grow and shrink again. */
#include "habit.h"
#include <sys/mman.h>

enum { PAGE = 4096, STEPS = 3000 };

static long descend(int depth) {
    volatile char frame[PAGE];
    frame[0] = depth;
    return depth ? descend(depth - 1) + frame[0] : 0;
}

int main(void) {
    size_t mapped = PAGE;
    char *mapping = mmap(NULL, mapped, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    char *blocks[64] = {0};
    long sum = 0;
    for (int step = 0; step < STEPS; step++) {
        sum += descend(step < 300 ? step * 5 : 10);

        char **block = &blocks[step % 64];
        size_t bytes = 1 + step * 7919 % 200000;
        CHECK(!*block || **block == (char)(step - 64));
        CHECK((*block = realloc(*block, bytes)));
        memset(*block, step, bytes);

        char *old_break = sbrk(PAGE);
        CHECK(old_break != (char *)-1 && old_break[PAGE - 1] == 0 && sbrk(-PAGE) == old_break + PAGE);

        size_t wanted = PAGE * (2 + step * 31 % 500);
        CHECK((mapping = mremap(mapping, mapped, wanted, MREMAP_MAYMOVE)) != MAP_FAILED);
        CHECK(mapping[0]++ == (char)step);
        CHECK(!madvise(mapping + PAGE, PAGE, MADV_DONTNEED) && mapping[PAGE]++ == 0);
        mapped = wanted;
        pace();
    }
    printf("%ld %ld\n", sum, descend(1800));
}
