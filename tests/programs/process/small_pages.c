/* Keeps dense memory in small pages, by the means that its argument names. Packing and restoring must respect that. */
#include "habit.h"

#include <sys/mman.h>
#include <sys/prctl.h>

enum { BYTES = 32 << 20 };

static long huge_kb_at(const char *start) {
    char line[512];
    long kb = -1;
    unsigned long first, last;
    int is_inside = 0;
    FILE *smaps = fopen("/proc/self/smaps", "r");
    while (fgets(line, sizeof line, smaps))
        if (sscanf(line, "%lx-%lx ", &first, &last) == 2) is_inside = first <= (uintptr_t)start && (uintptr_t)start < last;
        else if (is_inside) sscanf(line, "AnonHugePages: %ld", &kb);
    fclose(smaps);
    return kb;
}

int main(int count, char **words) {
    char *memory = mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    strcmp(words[1], "madvise") ? prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0) : madvise(memory, BYTES, MADV_NOHUGEPAGE);
    memset(memory, 1, BYTES);
    await_cue("end");
    CHECK(huge_kb_at(memory) == 0);
    return passed();
}
