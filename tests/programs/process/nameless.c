/* Holds a memfd and a deleted file with a hole, and works in a directory that it has deleted. */
#include "habit.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

int main(void) {
    char scratch[] = "scratch.XXXXXX", link[32], name[64] = "", bytes[4];
    struct stat parent, above;
    int memory = memfd_create("table", MFD_ALLOW_SEALING);
    CHECK(write(memory, "kept", 4) == 4 && stat(".", &parent) == 0);
    int sparse = fileno(tmpfile());
    CHECK(pwrite(sparse, "a", 1, 0) == 1 && pwrite(sparse, "b", 1, 1 << 19) == 1);
    off_t hole = lseek(sparse, 0, SEEK_HOLE);
    CHECK(mkdtemp(scratch) && chdir(scratch) == 0 && sprintf(link, "../%s", scratch) && rmdir(link) == 0);
    await_cue("end");
    CHECK(lseek(sparse, 0, SEEK_HOLE) == hole);
    sprintf(link, "/proc/self/fd/%d", memory);
    CHECK(readlink(link, name, sizeof name) > 0 && !strcmp(name, "/memfd:table (deleted)"));
    CHECK(lseek(memory, 0, SEEK_CUR) == 4);
    CHECK(pread(memory, bytes, 4, 0) == 4 && !memcmp(bytes, "kept", 4) && fcntl(memory, F_ADD_SEALS, F_SEAL_SEAL) == 0);
    CHECK(creat("file", 0644) < 0 && errno == ENOENT && stat("..", &above) == 0 && above.st_ino == parent.st_ino);
    return passed();
}
