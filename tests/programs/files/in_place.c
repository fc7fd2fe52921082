/* Updates in place, all over a large file, by every call that can write. */
#include "habit.h"

#include <sys/uio.h>
#include <sys/xattr.h>

static void step(int number) {
    static int fd, blind;
    if (!fd) {
        MUST((fd = open(text("state.%d", rank), O_RDWR | O_CREAT, 0644)) > 0);
        MUST((blind = open(text("state.%d", rank), O_WRONLY)) > 0);
        MUST(posix_fallocate(fd, 0, 3 << 20) == 0);
    }
    for (int place = 0; place < 5; place++) bump(fd, (number % 3 + place * 75000) * 8);
    pace();

    /* Through a descriptor that cannot read, and with the offset kept from step to step. */
    uint64_t old[2];
    MUST(pread(fd, old, sizeof old, lseek(blind, 0, SEEK_CUR)) == sizeof old);
    witness(old, sizeof old);
    struct iovec parts[] = {{&digest, 8}, {&number, 4}};
    MUST(writev(blind, parts, 2) == 12);

    static int tube[2];
    off_t source = 8, target = 2 << 20;
    if (!tube[0]) MUST(pipe(tube) == 0);
    bump(fd, target);
    if (number % 5 == 0) MUST(splice(fd, &source, tube[1], NULL, 8, 0) == 8 && splice(tube[0], NULL, fd, &target, 8, 0) == 8);

    /* Not every file system has extended attributes. */
    int labelled = -1;
    if (fgetxattr(fd, "user.step", &labelled, sizeof labelled) > 0) MUST(labelled == number - 1);
    fsetxattr(fd, "user.step", &number, sizeof number, 0);

    off_t from = 0, to = 1 << 20;
    bump(fd, to + 8);
    if (number % 4 == 1) MUST(copy_file_range(fd, &from, fd, &to, 4096, 0) == 4096);
    if (number % 9 == 2) fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 598016, 4096);
}
