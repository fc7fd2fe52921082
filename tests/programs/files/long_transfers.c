/* Appends by a flag and copies inside the kernel, each too much for one piece, and counts on the whole being done. */
#include "habit.h"

#include <sys/uio.h>

static void step(int number) {
    static char half[5 << 19];
    memset(half, 'a' + number, sizeof half);
    struct iovec halves[] = {{half, sizeof half}, {half, sizeof half}};
    int original = open("original", O_RDWR | O_CREAT, 0644), copy = creat("copy", 0644);
    put(original, "heading\n");
    MUST(pwritev2(original, halves, 2, 0, RWF_APPEND) == 2 * sizeof half);
    witness_number(copy_file_range(original, &(off_t){0}, copy, NULL, 1 << 30, 0));
    witness_file("copy");
}
