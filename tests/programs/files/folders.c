/* Folders, links and modes; a working folder that changes, a folder held open, and one being listed. */
#include "habit.h"

#include <dirent.h>

static void step(int number) {
    static int top;
    if (!top) {
        MUST(mkdir(text("rank.%d", rank), 0755) == 0);
        MUST((top = open(text("rank.%d", rank), O_RDONLY | O_DIRECTORY)) > 0);
        umask(027);
    }
    MUST(mkdirat(top, "building", 0777) == 0 && fchdir(top) == 0 && chdir("building") == 0);
    int fd = creat("data", 0666);
    put(fd, text("%d\n", number));
    close(fd);
    MUST(link("data", "twin") == 0 && chmod("data", 0440) == 0);
    MUST(rename("../building", text("../output.%d", number)) == 0);

    DIR *listing = opendir("..");
    int entries = readdir(listing) != NULL;
    pace();
    while (readdir(listing)) entries++;
    closedir(listing);
    witness_number(entries);

    if (number > 0) witness_file("../latest/twin"), MUST(unlink("../latest") == 0);
    MUST(symlink(text("output.%d", number), "../latest") == 0);
    if (number > 2) {
        struct stat status;
        MUST(chdir(text("../output.%d", number - 3)) == 0 && stat("data", &status) == 0);
        witness_number(status.st_mode);
        MUST(unlink("data") == 0 && remove("twin") == 0 && chdir("..") == 0);
        MUST(rmdir(text("output.%d", number - 3)) == 0);
    }
}
