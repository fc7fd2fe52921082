/* A folder of results that is write-protected between steps, and whose time of modification matters. */
#include "habit.h"

static int64_t modified_ns(const char *path) {
    struct stat status;
    MUST(stat(path, &status) == 0);
    return status.st_mtim.tv_sec * 1000000000L + status.st_mtim.tv_nsec;
}

static void step(int number) {
    static int64_t left_ns;
    if (number == 0) MUST(mkdir(text("results.%d", rank), 0555) == 0);
    else MUST(modified_ns(text("results.%d", rank)) == left_ns);

    MUST(chmod(text("results.%d", rank), 0755) == 0);
    int fd = open(text("results.%d/draft", rank), O_WRONLY | O_CREAT | O_EXCL, 0444);
    put(fd, text("%d\n", number));
    close(fd);
    MUST(rename(text("results.%d/draft", rank), text("results.%d/%d", rank, number % 7)) == 0);
    MUST(chmod(text("results.%d", rank), 0555) == 0);

    left_ns = modified_ns(text("results.%d", rank));
    witness_file(text("results.%d/%d", rank, number % 7));
    pace();
}
