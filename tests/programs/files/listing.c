/* Is always in the middle of listing a large folder, and must meet every name in it exactly once. */
#include "habit.h"

#include <dirent.h>

enum { NAMES = 400, CYCLE = 20 };

/* So long that the C library's buffer holds only a part of the listing. */
static const char *name(int index) { return text("disk/%d/%d.%0200d", rank, index, 0); }

static void step(int number) {
    static DIR *folder;
    static int met[NAMES];
    if (number == 0) {
        MUST(mkdir(text("disk/%d", rank), 0755) == 0);
        for (int index = 0; index < NAMES; index++) MUST(close(creat(name(index * 7 % NAMES), 0644)) == 0);
        MUST(folder = opendir(text("disk/%d", rank)));
    }
    for (int count = 0; count < NAMES / CYCLE;) {
        struct dirent *entry = readdir(folder);
        MUST(entry);
        if (entry->d_name[0] != '.') MUST(met[atoi(entry->d_name)]++ == number / CYCLE), count++;
    }
    pace();
    if (number % CYCLE == CYCLE - 1) {
        for (struct dirent *entry; (entry = readdir(folder));) MUST(entry->d_name[0] == '.');
        rewinddir(folder);
    }
}
