/* Reads its ids in /proc, from files that it opens afresh and from one that it has kept open, and so does a script. */
#include "habit.h"
#include <dirent.h>
#include <fcntl.h>

static char text[4096];

static char *contents(const char *path) {
    FILE *file = fopen(path, "r");
    text[fread(text, 1, sizeof text - 1, file)] = 0;
    fclose(file);
    return text;
}

static int field(const char *path, const char *label) { return atoi(strstr(contents(path), label) + strlen(label)); }

static int is_listed(const char *path, int id) {
    DIR *directory = opendir(path);
    int count = 0;
    for (struct dirent *entry; (entry = readdir(directory));) count += atoi(entry->d_name) == id;
    closedir(directory);
    return count > 0;
}

static void *look(void *unused) {
    int pid = getpid(), tid = gettid(), parent = getppid(), kept = open("/proc/self/stat", O_RDONLY), first, fourth;
    if (tid != pid) puts("waiting"), fflush(stdout);
    await_cue("end");
    CHECK(sscanf(contents("/proc/self/stat"), "%d %*s %*c %d", &first, &fourth) == 2 && first == pid && fourth == parent);
    CHECK(atoi(contents("/proc/thread-self/stat")) == tid);
    CHECK(field("/proc/thread-self/status", "\nTgid:") == pid && field("/proc/thread-self/status", "\nPid:") == tid);
    CHECK(field("/proc/self/status", "\nPPid:") == parent && strstr(text, "nonvoluntary_ctxt_switches:"));
    CHECK(pread(kept, text, sizeof text, 0) > 0 && atoi(text) == pid);
    CHECK(is_listed("/proc", pid) && is_listed("/proc/self/task", pid) && is_listed("/proc/self/task", tid));
    snprintf(text, sizeof text, "test $(cut -d' ' -f4 /proc/$$/stat) = %d && pgrep -P %d >/dev/null", pid, pid);
    CHECK(system(text) == 0);
    close(kept);
    return NULL;
}

int main(void) {
    join(start(look, NULL));
    look(NULL);
    return passed();
}
