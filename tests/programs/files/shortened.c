/* Large files that are rewritten as Fortran does it, by cutting them short after the first record. Each step takes
 * another, and most are in use in some second way meanwhile. */
#include "habit.h"

#include <sys/file.h>
#include <sys/mman.h>
#include <sys/wait.h>

enum { FILES = 12, SIZE = 2 << 20 };
enum { ALONE, APPENDING, DUPLICATED, MAPPED, LOCKED, INHERITED, WAYS };

static void step(int number) {
    const char *name = text("restart.%d.%d", rank, number % FILES), *first = text("%d", number);
    int way = (number + number / FILES) % WAYS, other, go[2], status;
    int fd = open(name, O_RDWR | O_CREAT | O_CLOEXEC | (way == APPENDING ? O_APPEND : 0), 0640), flags = fcntl(fd, F_GETFL);
    struct stat before, after;
    char *view = NULL;
    pid_t child = 0;
    witness_file(name);
    put(fd, first);
    pace();
    MUST(fstat(fd, &before) == 0 && pipe(go) == 0);
    other = way == DUPLICATED ? dup(fd) : fd;
    if (way == MAPPED) view = mmap(NULL, 1, PROT_READ, MAP_SHARED, fd, 0);
    if (way == LOCKED) MUST(flock(fd, LOCK_EX) == 0);
    if (way == INHERITED && (child = fork()) == 0) read(go[0], &status, 1), put(fd, "child"), _exit(0);

    MUST(ftruncate(fd, 10) == 0 && stat(name, &after) == 0);
    MUST(after.st_ino == before.st_ino && after.st_mode == before.st_mode && after.st_nlink == 1 && after.st_size == 10);
    MUST(fcntl(fd, F_GETFL) == flags && fcntl(fd, F_GETFD) == FD_CLOEXEC);
    put(go[1], "!");
    if (child) MUST(waitpid(child, &status, 0) == child && status == 0);
    put(other, "second");
    witness_file(name);
    if (view) MUST(pwrite(fd, "?", 1, 0) == 1 && *view == '?' && munmap(view, 1) == 0);
    int rival = open(name, O_RDONLY);
    MUST((flock(rival, LOCK_EX | LOCK_NB) != 0) == (way == LOCKED));
    MUST(ftruncate(fd, SIZE) == 0);
    bump(fd, SIZE - 8);
    close(rival), close(go[0]), close(go[1]), close(fd);
    if (other != fd) close(other);
}
