/* Holds an flock on the file "table", of which it has closed a second descriptor. The argument says what it does on the cue "go".
 * With "inherited" the lock is on descriptor 9, and the program takes none itself. A second rank takes the lock on the cue "take". */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <unistd.h>

#include "cues.h"

int main(int argc, char **argv) {
    const char *way = atoi(getenv("PMI_RANK")) ? "keep" : argv[1];
    if (!strcmp(way, "keep")) puts("waiting"), fflush(stdout), await_cue("take");
    int lock = strcmp(way, "inherited") ? open("table", strcmp(way, "truncate") ? O_RDONLY : O_RDWR) : 9;
    if (lock != 9 && flock(lock, LOCK_EX)) return 1;
    close(open("table", O_RDONLY));
    if (!strcmp(way, "many") && setrlimit(RLIMIT_NOFILE, &(struct rlimit){1024, 1024})) return 1;
    for (char name[] = "locks/0"; !strcmp(way, "many") && name[6] < '0' + 40; name[6]++)
        if (flock(open(name, O_RDONLY | O_CREAT, 0644), LOCK_EX)) return 1;
    puts("locked"), fflush(stdout);
    await_cue("go");
    if (!strcmp(way, "truncate") && ftruncate(lock, 0)) return 1;
    if (!strcmp(way, "unlock")) flock(lock, LOCK_UN);
    if (!strcmp(way, "close")) close(lock);
    puts("done"), fflush(stdout);
    await_cue("end");
    return 0;
}
