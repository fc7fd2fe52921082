/* Watches through private mappings what is written to files: by the neighbour, to one that the watcher knew by a
 * name that is gone; and by the rank itself, to one that has no name left. One page of each is the watcher's own. */
#include "habit.h"

#include <sys/mman.h>

enum { PAGE = 4096, WORDS = PAGE / 8 };

static int create(const char *name) {
    int fd = open(name, O_RDWR | O_CREAT, 0644);
    MUST(fd >= 0 && ftruncate(fd, 2 * PAGE) == 0);
    return fd;
}

static volatile uint64_t *map_and_delete(const char *name) {
    int fd = open(name, O_RDONLY);
    uint64_t *words = mmap(NULL, 2 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0);
    MUST(words != MAP_FAILED && close(fd) == 0 && unlink(name) == 0);
    words[WORDS] = 0;
    return words;
}

static void step(int number) {
    static volatile uint64_t *views[2];
    static int fds[2];
    if (number == 0) {
        fds[0] = create(text("board.%d", rank));
        MUST(link(text("board.%d", rank), text("twin.%d", (rank + 1) % ranks)) == 0);
        fds[1] = create(text("scratch.%d", rank));
        MPI_Barrier(MPI_COMM_WORLD);
        views[0] = map_and_delete(text("twin.%d", rank));
        views[1] = map_and_delete(text("scratch.%d", rank));
        MPI_Barrier(MPI_COMM_WORLD);
    }
    for (int at = 0; at < 2; at++) bump(fds[at], 0), bump(fds[at], PAGE);
    MPI_Barrier(MPI_COMM_WORLD);
    for (int at = 0; at < 2; at++) witness_number(views[at][0]), witness_number(views[at][WORDS]++);
    pace();
}
