/* Makes, fills, links, renames and removes a handful of names at random. Many of the calls fail. */
#include "habit.h"

static unsigned dice;

static const char *any_folder(void) { return text("%d/%c", rank, 'x' + rand_r(&dice) % 3); }

static const char *any_file(void) { return text("%s/%c", any_folder(), 'a' + rand_r(&dice) % 3); }

static void write_to(const char *path, int how) {
    int fd = open(path, O_WRONLY | O_CREAT | how, 0644);
    if (fd >= 0) put(fd, text("%u\n", dice)), close(fd);
}

static void step(int number) {
    if (number == 0) dice = rank + 1, MUST(mkdir(text("%d", rank), 0755) == 0);
    for (int change = 0; change < 12; change++) {
        const char *file = any_file(), *other = any_file(), *folder = any_folder();
        switch (rand_r(&dice) % 10) {
        case 0: case 1: write_to(file, O_APPEND); break;
        case 2: write_to(file, 0); break;
        case 3: write_to(file, O_TRUNC); break;
        case 4: witness_number(link(file, other)); break;
        case 5: witness_number(unlink(file)); break;
        case 6: witness_number(rename(file, other)); break;
        case 7: witness_number(rename(folder, any_folder())); break;
        case 8: witness_number(mkdir(folder, 0755)); break;
        default: write_to(file, O_APPEND), witness_number(link(file, other)), witness_number(unlink(file));
        }
    }
    for (int index = 0; index < 9; index++) {
        const char *path = text("%d/%c/%c", rank, 'x' + index / 3, 'a' + index % 3);
        if (access(path, F_OK) == 0) witness_file(path);
    }
    pace();
}
