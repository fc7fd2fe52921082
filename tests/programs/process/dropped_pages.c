/* Streams tables through private mappings, dropping the pages that it has done with. */
#include "habit.h"
#include <fcntl.h>
#include <sys/mman.h>

enum { PAGE = 4096, PAGES = 8 };

static char *map_table(char *name, int access) {
    int fd = mkstemp(name);
    for (char page = 0; page < 2 * PAGES; page++) CHECK(pwrite(fd, &(char){page + 1}, 1, page * PAGE) == 1);
    char *table = mmap(NULL, PAGES * PAGE, access, MAP_PRIVATE, fd, PAGE);
    CHECK(table != MAP_FAILED && close(fd) == 0);
    return table;
}

static void drop_and_reread(volatile char *table, int pages) {
    CHECK(madvise((char *)table, pages * PAGE, MADV_DONTNEED) == 0);
    for (int page = 0; page < pages; page++) CHECK(table[page * PAGE] == page + 2);
}

int main(int count, char **arguments) {
    char names[3][16] = {"read.XXXXXX", "deleted.XXXXXX", "written.XXXXXX"};
    char *read = map_table(names[0], PROT_READ), *deleted = map_table(names[1], PROT_READ);
    volatile char *written = map_table(names[2], PROT_READ | PROT_WRITE);
    CHECK(unlink(names[1]) == 0);
    if (count > 1 && !strcmp(arguments[1], "delete-written")) CHECK(unlink(names[2]) == 0);
    written[0] = 2, puts("mapped");
    THROUGH_THE_FAULTS {
        written[PAGE] = 99;
        CHECK(mprotect((char *)written, PAGES * PAGE, PROT_READ) == 0);
        pace();
        CHECK(mprotect((char *)written, PAGES * PAGE, PROT_READ | PROT_WRITE) == 0);
        pace();
        CHECK(written[PAGE] == 99);
        drop_and_reread(read, PAGES);
        drop_and_reread(deleted, PAGES);
        drop_and_reread(written, PAGES);
        written[0] = 2;
    }
    drop_and_reread(mremap(read, PAGES * PAGE, (PAGES + 2) * PAGE, MREMAP_MAYMOVE), PAGES + 2);
    unlink(names[0]), unlink(names[2]);
    return passed();
}
