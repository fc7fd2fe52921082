/* Works in a folder of its own, which the tests treat as lying on the disk of the rank's machine. */
#include "habit.h"

static void step(int number) {
    static int state, log;
    if (number == 0) {
        MUST(mkdir(text("disk/%d", rank), 0755) == 0 && chdir(text("disk/%d", rank)) == 0);
        MUST((state = open("state", O_RDWR | O_CREAT | O_EXCL, 0640)) > 0 && symlink("state", "link") == 0);
        MUST((log = open("log", O_WRONLY | O_CREAT | O_APPEND, 0644)) > 0);
    }
    struct stat by_name;
    static struct stat at_first;
    if (number == 0) fstat(state, &at_first);
    MUST(stat("link", &by_name) == 0 && by_name.st_ino == at_first.st_ino && by_name.st_dev == at_first.st_dev);

    bump(state, number % 4 * 900000);
    put(log, text("%d\n", number));
    int fd = open(text("output.%d", number), O_WRONLY | O_CREAT | O_EXCL, 0644);
    put(fd, text("%lx\n", digest));
    close(fd);
    pace();
    witness_file("log");
    if (number % 20 > 1) witness_file(text("output.%d", number - 1)), MUST(unlink(text("output.%d", number - 1)) == 0);
}
