/* Passes addresses that cannot be used to calls whose arguments cutline reads, and prints the errors. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/times.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define SHOW(call) (errno = 0, (void)!(call), printf("%s: %s\n", #call, strerrorname_np(errno)))

int main(void) {
    char *pages = mmap(NULL, 3 << 12, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    void *read_only = pages + 4096, *bad = pages + 8192, *unterminated = pages + 8189, *last_vector = pages + 8176;
    memset(unterminated, 'a', 3);
    mprotect(read_only, 4096, PROT_READ);
    mprotect(bad, 4096, PROT_NONE);
    int fd = open("file", O_RDWR | O_CREAT, 0644), pair[2];
    socketpair(AF_UNIX, SOCK_STREAM, 0, pair);
    struct stat status;

    SHOW(stat(bad, &status));
    SHOW(stat(unterminated, &status));
    SHOW(stat((void *)1, &status));
    SHOW(stat("file", read_only));
    SHOW(open(bad, O_WRONLY | O_CREAT, 0644));
    SHOW(rename("file", bad));
    SHOW(symlink("file", bad));
    SHOW(unlink(bad));
    SHOW(chmod(bad, 0600));
    SHOW(readlink("/proc/self/exe", read_only, 100));
    SHOW(write(fd, bad, 10));
    SHOW(writev(fd, bad, 1));
    SHOW(readv(fd, last_vector, 2));
    SHOW(writev(fd, &(struct iovec){bad, 10}, 1));
    SHOW(copy_file_range(fd, NULL, fd, bad, 1, 0));
    SHOW(fcntl(fd, F_SETLK, bad));
    SHOW(fcntl(fd, F_SETLK, NULL));
    SHOW(syscall(SYS_writev, fd, NULL, 1));
    SHOW(syscall(SYS_getdents64, open(".", O_RDONLY), read_only, 4096));
    SHOW(sendmsg(pair[0], bad, 0));
    SHOW(bind(pair[0], bad, 20));
    SHOW(nanosleep(bad, NULL));
    SHOW(getrusage(RUSAGE_SELF, read_only));
    SHOW(syscall(SYS_times, bad));
    SHOW(syscall(SYS_clock_gettime, CLOCK_MONOTONIC, read_only));
    SHOW(syscall(SYS_rt_sigaction, SIGUSR2, bad, NULL, 8));
    SHOW(syscall(SYS_rt_sigaction, SIGUSR2, NULL, read_only, 8));
    SHOW(syscall(SYS_rt_sigprocmask, SIG_BLOCK, bad, NULL, 8));
    SHOW(sigsuspend(bad));
    SHOW(execve(bad, (char *[]){"true", NULL}, environ));
    SHOW(execve("/bin/true", (char *[]){"true", NULL}, (char *[]){bad, NULL}));
    return 0;
}
