/* Makes the one call that its argument names, on rank 1. It prints only if that call comes back. */
#define _GNU_SOURCE
#include "raw.h"

#include <mpi.h>
#include <sched.h>
#include <stdio.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

static int do_nothing(void *unused) { return 0; }

int main(int count, char **arguments) {
    static char stack[1 << 16];
    int rank;
    MPI_Init(&count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    const char *what = rank == 1 ? arguments[1] : "";
    if (!strcmp(what, "unknown")) raw(400, 0, 0, 0, 0);
    if (!strcmp(what, "unknown-through-libc")) syscall(401);
    if (!strcmp(what, "prctl")) prctl(0x7777, 0, 0, 0, 0);
    if (!strcmp(what, "ioctl")) ioctl(0, _IOW(0xee, 1, int), &rank);
    if (!strcmp(what, "shmget")) shmget(IPC_PRIVATE, 0, 0600);
    if (!strcmp(what, "clone")) clone(do_nothing, stack + sizeof stack, CLONE_VM | CLONE_SIGHAND | CLONE_THREAD, NULL);
    if (!strcmp(what, "child")) fork() ? wait(NULL) : (chroot("/nowhere"), _exit(0), 0);
    if (*what) puts("it came back");
    return MPI_Finalize();
}
