/* Is always in the middle of listing a large folder, and must meet every name in it exactly once. */
#include "habit.h"

#include <dirent.h>

enum { NAMES = 400, CYCLE = 20, PER_STEP = 5 };

/* So long that the C library's buffer holds only a part of the listing. */
static const char *name(int index) { return text("disk/%d/%d.%0200d", rank, index, 0); }

static DIR *folder;
static int met[NAMES];

static void meet(int names, int round) {
    while (names > 0) {
        struct dirent *entry = readdir(folder);
        MUST(entry);
        if (entry->d_name[0] != '.') MUST(met[atoi(entry->d_name)]++ == round), names--;
    }
}

static void step(int number) {
    if (number == 0) {
        MUST(mkdir(text("disk/%d", rank), 0755) == 0);
        for (int index = 0; index < NAMES; index++) MUST(close(creat(name(index * 7 % NAMES), 0644)) == 0);
        MUST(folder = opendir(text("disk/%d", rank)));
    }
    meet(PER_STEP, number / CYCLE);
    pace();
    if (number % CYCLE == CYCLE - 1) {
        meet(NAMES - CYCLE * PER_STEP, number / CYCLE);
        for (struct dirent *entry; (entry = readdir(folder));) MUST(entry->d_name[0] == '.');
        rewinddir(folder);
    }
}
