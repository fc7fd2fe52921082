/* Two threads do everything to their large arrays that could reach into an image while it is being written: sweeps in
 * both directions, reads by the kernel, dropping, moving and mapping anew, and forks. Every word always says which
 * lap wrote it, so a page of any other time than the cut is found after the restore. */
#include "habit.h"
#include <sys/mman.h>
#include <sys/wait.h>

enum { MB = 1 << 20, BYTES = 24 * MB, WORDS = BYTES / 8, BOTH = PROT_READ | PROT_WRITE };
enum { FRESH = MAP_PRIVATE | MAP_ANONYMOUS };

static uint64_t word(long at, uint64_t lap) { return at * 0x9e3779b97f4a7c15 + lap; }

static void fill(uint64_t *words, long from, long bytes, uint64_t lap) {
    for (long at = from; at < from + bytes / 8; at++) words[at] = word(at, lap);
}

static void *churn(void *direction) {
    uint64_t *words = mmap(NULL, BYTES, BOTH, FRESH, -1, 0), lap = 0, page[512];
    int ends[2];
    CHECK(words != MAP_FAILED && pipe(ends) == 0);
    fill(words, 0, BYTES, lap);
    THROUGH_THE_FAULTS {
        uint64_t wrong = 0;
        for (long count = 0; count < WORDS; count++) {
            long at = direction ? WORDS - 1 - count : count;
            wrong |= words[at]++ ^ word(at, lap);
        }
        CHECK(!wrong);
        long at = ++lap * 7 % 20 * MB / 8;
        if (lap % 8 == 1) {
            for (int index = 0; index < 512; index++) page[index] = word(at + index, lap);
            memset(&words[at], 0xff, sizeof page);
            CHECK(write(ends[1], page, sizeof page) == sizeof page && read(ends[0], &words[at], sizeof page) == sizeof page);
        } else if (lap % 8 == 3) {
            CHECK(madvise(&words[at], 3 * MB, MADV_DONTNEED) == 0 && words[at] == 0);
            fill(words, at, 3 * MB, lap);
        } else if (lap % 8 == 5) {
            CHECK(mmap(&words[at], 3 * MB, BOTH, FRESH | MAP_FIXED, -1, 0) == &words[at]);
            fill(words, at, 3 * MB, lap);
        } else if (lap % 8 == 7) {
            char *elsewhere = mmap(NULL, BYTES, PROT_NONE, FRESH, -1, 0);
            for (long done = 0; done < BYTES; done += MB)
                CHECK(mremap((char *)words + done, MB, MB, MREMAP_MAYMOVE | MREMAP_FIXED, elsewhere + done) != MAP_FAILED);
            words = (uint64_t *)elsewhere;
        } else if (lap % 64 == 0) {
            pid_t child = fork();
            if (child == 0) memset(words, 0, 4 * MB), _exit(0);
            CHECK(waitpid(child, NULL, 0) == child);
        }
    }
    return NULL;
}

int main(void) {
    pthread_t downwards = start(churn, "down");
    churn(NULL);
    join(downwards);
    return passed();
}
