/* Maps a library and a table whose files are deleted, and can no longer deliver their middle pages, as when a file is
 * replaced on a file server. Here the files are sparse, and their file system, which the argument names, is full. */
#include "habit.h"
#include <fcntl.h>
#include <setjmp.h>
#include <sys/mman.h>

enum { PAGE = 4096, BYTES = 300 * PAGE };

static sigjmp_buf back;

static void jump_back(int signal) { siglongjmp(back, 1); }

static int is_unreadable(volatile char *page) {
    if (sigsetjmp(back, 1)) return 1;
    return *page, 0;
}

static int create(const char *directory, const char *name) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s", directory, name);
    int fd = open(path, O_RDWR | O_CREAT, 0644);
    CHECK(fd >= 0 && unlink(path) == 0);
    return fd;
}

int main(int count, char **arguments) {
    volatile char *mappings[2];
    for (int is_library = 0; is_library < 2; is_library++) {
        int fd = create(arguments[1], is_library ? "library" : "table");
        CHECK(pwrite(fd, "a", 1, 0) == 1 && pwrite(fd, "b", 1, BYTES - 2 * PAGE) == 1 && pwrite(fd, "c", 1, BYTES - 1) == 1);
        mappings[is_library] = mmap(NULL, BYTES, PROT_READ | PROT_WRITE | (is_library ? PROT_EXEC : 0), MAP_PRIVATE, fd, 0);
        CHECK(mappings[is_library] != MAP_FAILED && close(fd) == 0);
        mappings[is_library][BYTES - 1] = 'C';
    }
    puts("mapped"), fflush(stdout);
    await_cue("end");
    handle(SIGBUS, jump_back, 0);
    for (int i = 0; i < 2; i++) {
        CHECK(mappings[i][0] == 'a' && mappings[i][BYTES - 2 * PAGE] == 'b' && mappings[i][BYTES - 1] == 'C');
    }
    /* The table comes back from the journal, which has its true contents. */
    CHECK(is_unreadable(mappings[1] + BYTES / 2));
    return passed();
}
