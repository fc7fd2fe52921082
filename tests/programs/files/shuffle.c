/* Makes, fills, links, renames and removes a handful of names at random. Many of the calls fail.
 *
 * With SEED it also makes every other call in any_call.h, and notes each with its result in calls.RANK. Each GROUP of ranks
 * then has a folder in common as well, in which they take turns. */
#include "habit.h"

#include "any_call.h"

static void write_to(const char *path, int how) {
    int fd = open(path, O_WRONLY | O_CREAT | how, 0644);
    if (is_seeded()) SAY(fd < 0 ? -1 : 0, "write_to %s %o", path, how);
    if (fd >= 0) put(fd, text("%u\n", dice)), close(fd);
}

static void change_a_name(void) {
    const char *file = any_file(), *other = any_file(), *folder = any_folder();
    switch (below(10)) {
    case 0: case 1: write_to(file, O_APPEND); break;
    case 2: write_to(file, 0); break;
    case 3: write_to(file, O_TRUNC); break;
    case 4: SAY(link(file, other), "%s %s", file, other); break;
    case 5: SAY(unlink(file), "%s", file); break;
    case 6: SAY(rename(file, other), "%s %s", file, other); break;
    case 7: other = any_folder(), SAY(rename(folder, other), "%s %s", folder, other); break;
    case 8: SAY(mkdir(folder, 0755), "%s", folder); break;
    default:
        write_to(file, O_APPEND);
        SAY(link(file, other), "%s %s", file, other), SAY(unlink(file), "%s", file);
    }
}

static void change_names(int number) {
    if (number == 0) dice = rank + 1, sprintf(own.top, "%d", rank), MUST(mkdir(own.top, 0755) == 0);
    for (int change = 0; change < 12; change++) change_a_name();
    for (int index = 0; index < 9; index++) {
        const char *path = text("%d/%c/%c", rank, 'x' + index / 3, 'a' + index % 3);
        if (access(path, F_OK) == 0) witness_file(path);
    }
}

static void do_anything(int number, int seed, int group) {
    if (number == 0) {
        MUST(diary = fopen(text("calls.%d", rank), "w"));
        dice = seed * ranks + rank;
        MUST(getcwd(start, sizeof start));
        sprintf(own.top, "%s/disk/%d/%d/in", start, rank / group, rank);
        sprintf(common.top, "%s/disk/%d/common/in", start, rank / group);
    }
    sprintf(speaker, "%03d.%d", number, rank);
    for (int turn = 0; turn < group; turn++) {
        area = rank % group == turn ? &common : &own;
        /* Or else files and read-only folders would come to stay in the way of every name. */
        const char *folder = any_folder();
        if (below(4) == 0) chmod(folder, 0755), unlink(folder), mkdir(folder, 0755);
        for (int call = 0; call < 16 / group; call++) below(8) ? any_call() : change_a_name();
        /* Also in the last step, or the ranks would flush to one file at once as they exit. */
        if (number % 10 == 9) flush();
        if (area == &common) look_around();
        MPI_Barrier(MPI_COMM_WORLD);
    }
    area = &own;
    look_around();
}

static void step(int number) {
    is_seeded() ? do_anything(number, atoi(getenv("SEED")), atoi(getenv("GROUP"))) : change_names(number);
    pace();
}
