/* Allocates an array after its restore, and only then needs a deep stack. */
#include "habit.h"

__attribute__((noinline)) static void descend(long bytes) {
    volatile char automatic[bytes];
    for (long at = bytes - 1; at >= 0; at -= 256 << 10) automatic[at] = 1;
}

int main(void) {
    puts("waiting"), fflush(stdout);
    await_cue("end");
    volatile char *array = malloc(64 << 20);
    array[0] = 1;
    descend(512L << 20);
    return passed();
}
