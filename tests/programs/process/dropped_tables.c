/* Drops the pages of its own tables, which then come back from the program's file. */
#include <mpi.h>
#include <stdio.h>
#include <sys/mman.h>

#include "cues.h"

#define TABLE(name, entries) long name[entries] __attribute__((aligned(4096))) = {[0 ... entries - 1] = 2}
static const TABLE(small_constants, 8192);
static TABLE(large_variables, 131072);
static TABLE(replaced, 8192);

#define DROP(table) drop(#table, table, sizeof table)
static void drop(const char *name, const volatile long *table, size_t bytes) {
    long result = madvise((void *)table, bytes, MADV_DONTNEED), sum = 0;
    for (size_t i = 0; i < bytes / sizeof *table; i++) sum += table[i];
    printf("%s: %ld %ld\n", name, result, sum);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    large_variables[70000] = 7;
    puts("written"), fflush(stdout);
    await_cue("drop");
    DROP(small_constants), DROP(large_variables);
    mmap(replaced, sizeof replaced, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
    replaced[0] = 7;
    DROP(replaced);
    return MPI_Finalize();
}
