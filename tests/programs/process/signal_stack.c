/* Makes file calls in a handler, and prints each that needs more of the signal stack than the classic `SIGSTKSZ` leaves.
 * With an argument it makes them in a coroutine, which may spare as much. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include "cues.h"

/* Of 8 KiB, the kernel's frame takes over 3 with AVX-512. Its size depends on the processor, so it is not counted. */
enum { BYTES_MAX = 4864, PAINT = 0x5a };

static char stack[1 << 15], text[1024];
static struct stat found;
static int fd, is_coroutine;
static void (*volatile call)(void);

static void handle(int signal) {
    (void)signal;
    call();
}

static int depth_of(void (*work)(void)) {
    size_t unused = 0;
    memset(stack, PAINT, sizeof stack);
    call = work;
    if (is_coroutine) {
        static ucontext_t caller, task;
        getcontext(&task);
        task.uc_stack = (stack_t){.ss_sp = stack, .ss_size = sizeof stack};
        task.uc_link = &caller;
        makecontext(&task, work, 0);
        swapcontext(&caller, &task);
    } else {
        raise(SIGUSR1);
    }
    while (stack[unused] == PAINT) unused++;
    return sizeof stack - unused;
}

/* By number, since the loader needs several KiB to bind a function. */
#define CALLS(X) \
    X(nothing, SYS_getuid) \
    X(create, SYS_close, syscall(SYS_open, "new", O_CREAT | O_WRONLY | O_TRUNC, 0644)) \
    X(empty, SYS_close, syscall(SYS_open, "old", O_CREAT | O_RDWR | O_TRUNC, 0644)) \
    X(open_input, SYS_dup2, syscall(SYS_open, "input", O_RDONLY), 100) \
    X(read_input, SYS_read, 100, text, sizeof text) \
    X(close_input, SYS_close, 100) \
    X(open_absent, SYS_open, "absent", O_RDONLY) \
    X(append, SYS_write, fd, "line\n", 5) \
    X(print, SYS_write, 2, "\n", 1) \
    X(sync_log, SYS_fsync, fd) \
    X(stat_log, SYS_fstat, fd, &found) \
    X(stat_input, SYS_stat, "input", &found) \
    X(access_absent, SYS_access, "missing", F_OK) \
    X(access_away, SYS_access, "/var/missing", F_OK) \
    X(move, SYS_rename, "new", "old") \
    X(make_link, SYS_link, "old", "second") \
    X(make_symlink, SYS_symlink, "old", "link") \
    X(read_link, SYS_readlink, "/proc/self/exe", text, sizeof text) \
    X(make_directory, SYS_mkdir, "directory", 0755) \
    X(list, SYS_getdents64, syscall(SYS_open, "directory", O_DIRECTORY), text, sizeof text) \
    X(remove_directory, SYS_rmdir, "directory") \
    X(remove_symlink, SYS_unlink, "link") \
    X(remove_link, SYS_unlink, "second")
#define DEFINE(name, ...) static void name(void) { syscall(__VA_ARGS__); }
CALLS(DEFINE)

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    is_coroutine = argc > 1;
    if (!is_coroutine) sigaltstack(&(stack_t){.ss_sp = stack, .ss_size = sizeof stack}, NULL);
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = handle, .sa_flags = SA_ONSTACK}, NULL);
    fd = open("log", O_CREAT | O_WRONLY | O_APPEND, 0644);
    nothing();
    puts("ready"), fflush(stdout);
    await_cue("call");
    int frame = depth_of(nothing), depth;
#define MEASURE(name, ...) if ((depth = depth_of(name) - frame) > BYTES_MAX) printf("%s takes %d\n", #name, depth);
    CALLS(MEASURE)
    puts("done"), fflush(stdout);
    await_cue("end");
    return MPI_Finalize();
}
