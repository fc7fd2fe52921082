/* Looks for itself in /proc under the ids that it had at the start, and so does a script that it starts. */
#include "habit.h"
#include <sys/stat.h>

static char text[4096];
#define FORMAT(...) (snprintf(text, sizeof text, __VA_ARGS__), text)

static void *look(void *unused) {
    int pid = getpid(), tid = gettid();
    char target[4096];
    struct stat status;
    await_cue("end");
    CHECK(stat(FORMAT("/proc/%d", pid), &status) == 0 && lstat(text, &status) == 0 && S_ISDIR(status.st_mode));
    CHECK(readlink(FORMAT("/proc/%d/cwd", pid), target, sizeof target) > 0);
    CHECK(access(FORMAT("/proc/self/task/%d/stat", tid), R_OK) == 0);
    CHECK(access(FORMAT("/proc/%d/task/%d/stat", pid, tid), R_OK) == 0);
    CHECK(system(FORMAT("test $PPID = %d && kill -0 $PPID && ps -p $PPID >/dev/null", pid)) == 0);
    return NULL;
}

int main(void) {
    pthread_t thread = start(look, NULL);
    puts("waiting"), fflush(stdout);
    join(thread);
    look(NULL);
    return passed();
}
