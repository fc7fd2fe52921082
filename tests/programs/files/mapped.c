/* Shared mappings: a file of the rank's own that grows, and its slab of one that all ranks have a part of. */
#include "habit.h"

#include <sys/mman.h>

enum { SLAB = 3 * 4096 };

static uint64_t *map(const char *path, off_t size, off_t offset) {
    int fd = open(path, O_RDWR | O_CREAT, 0644);
    MUST(fd >= 0 && ftruncate(fd, size) == 0);
    MPI_Barrier(MPI_COMM_WORLD);
    void *start = mmap(NULL, SLAB, PROT_READ | PROT_WRITE, MAP_SHARED, fd, offset);
    MUST(start != MAP_FAILED);
    close(fd);
    return start;
}

static void stir(uint64_t *words, size_t bytes) {
    for (size_t at = 0; at < bytes / 8; at += 97) witness_number(words[at] = words[at] * 31 + at + 1);
}

static void step(int number) {
    static uint64_t *own, *slab;
    static size_t own_bytes = SLAB;
    if (number == 0) own = map(text("own.%d", rank), SLAB, 0), slab = map("all", ranks * SLAB, rank * SLAB);
    stir(own, own_bytes);
    pace();
    stir(slab, SLAB);
    witness_file(text("own.%d", rank));
    if (number % 10 == 9) {
        MUST(truncate(text("own.%d", rank), own_bytes + 4096) == 0);
        MUST((own = mremap(own, own_bytes, own_bytes + 4096, MREMAP_MAYMOVE)) != MAP_FAILED);
        own_bytes += 4096;
    }
}
