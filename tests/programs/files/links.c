/* Files with several names or none, and extended attributes. All is made at once and then used up one item a
 * step, so that every step destroys something that the last snapshot had. */
#include "habit.h"

#include <sys/xattr.h>

enum { STOCK = 20 };

static void witness_links(int fd) {
    struct stat status;
    MUST(fstat(fd, &status) == 0);
    witness_number(status.st_nlink), witness_number(status.st_mode);
}

static void witness_label(const char *path) {
    char value[8];
    MUST(getxattr(path, "user.units", value, sizeof value) == 1);
    witness(value, 1);
}

static void label(const char *path) { MUST(setxattr(path, "user.units", "K", 1, 0) == 0); }

static void step(int number) {
    static int drafts[STOCK], deleted, bereft, sealed;
    int item = number % STOCK;
    if (number == 0) {
        MUST(mkdir(text("rank.%d", rank), 0755) == 0 && chdir(text("rank.%d", rank)) == 0 && mkdir("far", 0755) == 0);
        MUST((deleted = open("deleted", O_RDWR | O_CREAT, 0644)) > 0);
        MUST((sealed = creat("sealed", 0444)) > 0);
        label("deleted"), MUST(unlink("deleted") == 0);
        MUST(close(creat("survivor", 0644)) == 0 && link("survivor", "bereft") == 0);
        MUST(system("ln survivor far/opened") == 0 && (bereft = open("far/opened", O_RDWR)) > 0);
        MUST(system("rm far/opened") == 0 && rename("survivor", "far/survivor") == 0 && unlink("bereft") == 0);
    }
    for (int index = 0; item == 0 && index < STOCK; index++) {
        int fd = creat(text("far/first.%d", index), 0644);
        put(fd, "old"), close(fd);
        MUST(link(text("far/first.%d", index), text("second.%d", index)) == 0);
        MUST(close(creat(text("single.%d", index), 0644)) == 0 && mkdir(text("folder.%d", index), 0755) == 0);
        label(text("single.%d", index)), label(text("folder.%d", index));
        MUST(chmod(text("single.%d", index), 0444) == 0);
        MUST((drafts[index] = open(".", O_WRONLY | O_TMPFILE, 0440)) > 0);
        put(drafts[index], text("draft %d\n", number + index));
    }
    pace();
    int first = open(text("far/first.%d", item), O_WRONLY | O_APPEND);
    put(first, text("%d", number));
    witness_file(text("second.%d", item)), witness_links(first);
    MUST(link("missing", text("second.%d", item)) < 0 && errno == ENOENT);
    MUST(unlink(text("second.%d", item)) == 0);
    witness_links(first), close(first);
    MUST(unlink(text("far/first.%d", item)) == 0);

    witness_label(text("single.%d", item)), MUST(unlink(text("single.%d", item)) == 0);
    witness_label(text("folder.%d", item)), MUST(rmdir(text("folder.%d", item)) == 0);
    witness_label(text("/proc/self/fd/%d", deleted)), witness_links(deleted);
    put(sealed, "more"), witness_links(sealed);
    bump(bereft, 0), witness_file("far/survivor");

    MUST(linkat(AT_FDCWD, text("/proc/self/fd/%d", drafts[item]), AT_FDCWD, text("final.%d", number), AT_SYMLINK_FOLLOW) == 0);
    witness_links(drafts[item]), close(drafts[item]);
}
