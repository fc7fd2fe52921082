/* Keeps a table in a shared mapping, which is writable only while it is updated. Each step waits for its cue.
 *
 * On tmpfs, a store to a page that has been read moves none of the file's times. */
#include "habit.h"

#include <sys/mman.h>

enum { BYTES = 4096 };

static void step(int number) {
    static char *table;
    await_cue(text("step%d", number));
    if (rank > 0) return;
    if (number == 0) {
        int fd = open("table", O_RDWR);
        MUST((table = mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0)) != MAP_FAILED);
        close(fd);
    }
    MUST(mprotect(table, BYTES, PROT_READ | PROT_WRITE) == 0);
    witness(table, BYTES);
    table[number]++;
    MUST(mprotect(table, BYTES, PROT_READ) == 0);
}
