/* Children that are started by inline assembly, and that append without the C library. */
#include "../files/habit.h"
#include "raw.h"

#include <linux/sched.h>
#include <sched.h>
#include <signal.h>
#include <spawn.h>
#include <sys/wait.h>

static char path[64], *own_name;

/* Started with a file's name in the place of the number of steps, this program only appends to that. */
__attribute__((constructor)) static void as_child(int count, char **arguments) {
    own_name = arguments[0];
    if (!atoi(arguments[1])) raw(SYS_exit_group, !raw_append(arguments[1]), 0, 0, 0);
}

static int append(void *unused) { return !raw_append(path); }

static void await(const char *who, long (*start)(void)) {
    int status;
    snprintf(path, sizeof path, "%s.%d", who, rank);
    long child = start();
    MUST(child > 0 && waitpid(child, &status, 0) == child && status == 0);
    witness_file(path);
}

#define IN_CHILD(start, work) ({ long child = (start); if (!child) raw(SYS_exit_group, (work), 0, 0, 0); child; })
#define EXECUTE raw(SYS_execve, (long)own_name, (long)(char *[]){own_name, path, NULL}, (long)environ, 0)

static long by_fork(void) { return IN_CHILD(raw(SYS_fork, 0, 0, 0, 0), !raw_append(path)); }
static long by_c_fork(void) { return IN_CHILD(fork(), !raw_append(path)); }
static long by_vfork(void) { return IN_CHILD(raw(SYS_vfork, 0, 0, 0, 0), !raw_append(path)); }
static long by_exec(void) { return IN_CHILD(raw(SYS_clone, CLONE_VM | CLONE_VFORK | SIGCHLD, 0, 0, 0), EXECUTE); }

static long by_clone3(void) {
    struct clone_args arguments = {.flags = CLONE_VM | CLONE_VFORK | CLONE_CLEAR_SIGHAND, .exit_signal = SIGCHLD};
    return IN_CHILD(raw(SYS_clone3, (long)&arguments, sizeof arguments, 0, 0), !raw_append(path));
}

static long on_own_stack(void) {
    static char stack[1 << 18] __attribute__((aligned(16)));
    return clone(append, stack + sizeof stack, SIGCHLD, NULL);
}

static long by_spawn(void) {
    pid_t child;
    return posix_spawn(&child, own_name, NULL, NULL, (char *[]){own_name, path, NULL}, environ) ? -1 : child;
}

static void step(int number) {
    await("fork", by_fork);
    await("c_fork", by_c_fork);
    await("vfork", by_vfork);
    await("exec", by_exec);
    await("clone3", by_clone3);
    await("stack", on_own_stack);
    await("spawn", by_spawn);
    pace(), pace();
}
