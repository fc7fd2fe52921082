/* Changes files in several ways on the cue "go". It never asks about a file itself, so every call that does is
 * cutline's. Each change is wrong for good if it is made again without having been undone. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/xattr.h>
#include <unistd.h>

/* An error that reaches the program stops it loudly. */
#define MUST(condition) ((condition) ? (void)0 : (perror(#condition), exit(3)))

static void change(int held) {
    unsigned char byte;
    int copy = dup(held), log = open("log", O_WRONLY | O_APPEND);
    MUST(copy >= 0 && pread(held, &byte, 1, 0) == 1 && (byte++, pwrite(copy, &byte, 1, 0) == 1) && !close(copy));
    MUST(log >= 0 && write(log, "x", 1) == 1 && !close(log));

    int mapped = open("mapped", O_RDWR);
    unsigned char *page = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, mapped, 0);
    MUST(page != MAP_FAILED && (++*page, !munmap(page, 1)) && !close(mapped));

    MUST(!rename("name", "other") && !close(open("name", O_WRONLY | O_CREAT | O_EXCL, 0644)));
}

/* Unlike await_cue, this makes a call about which cutline asks nothing. */
static void say_and_await(const char *line, const char *cue) {
    char path[4096];
    puts(line), fflush(stdout);
    if (!getenv("TEST_CUES")) return;
    snprintf(path, sizeof path, "%s/%s", getenv("TEST_CUES"), cue);
    while (listxattr(path, NULL, 0) < 0 && errno == ENOENT) usleep(5000);
}

int main(void) {
    int held = open("counter", O_RDWR);
    say_and_await("before", "go");
    change(held);
    say_and_await("after", "hurry");
    return 0;
}
