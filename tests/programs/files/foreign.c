/* Rank 1 takes something that no snapshot could restore. FOREIGN says what. */
#include "habit.h"

#include <mqueue.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/socket.h>
#include <sys/syscall.h>

static void step(int number) {
    const char *what = number == 0 ? getenv("FOREIGN") : "";
    struct sockaddr_in loopback = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    int ends[2];
    if (!strcmp(what, "memory")) {
        int fd = open("memory", O_RDWR | O_CREAT, 0644);
        MUST(ftruncate(fd, 4096) == 0 && mmap(NULL, 4096, PROT_WRITE, MAP_SHARED, fd, 0) != MAP_FAILED);
    } else if (rank == 1 && !strcmp(what, "server")) {
        int fd = socket(AF_INET, SOCK_STREAM, 0);
        MUST(bind(fd, (struct sockaddr *)&loopback, sizeof loopback) == 0 && listen(fd, 1) == 0);
    } else if (rank == 1 && !strcmp(what, "datagrams")) {
        MUST(bind(socket(AF_INET, SOCK_DGRAM, 0), (struct sockaddr *)&loopback, sizeof loopback) == 0);
    } else if (rank == 1 && !strcmp(what, "device")) {
        MUST(open("/dev/ptmx", O_RDWR | O_NOCTTY) >= 0);
    } else if (rank == 1 && !strcmp(what, "static")) {
        MUST(system("/sbin/ldconfig --version && cp /sbin/ldconfig static && ./static --version") == 0);
    } else if (rank == 1 && !strcmp(what, "number")) {
        dup2(1, 1000);
    } else if (rank == 1 && !strcmp(what, "semaphores")) {
        semctl(semget(IPC_PRIVATE, 1, 0600), 0, IPC_RMID);
    } else if (rank == 1 && !strcmp(what, "queue")) {
        msgctl(msgget(IPC_PRIVATE, 0600), IPC_RMID, NULL);
    } else if (rank == 1 && !strcmp(what, "posix-queue")) {
        mq_open("/absent", O_RDWR);
    } else if (rank == 1 && !strcmp(what, "packets")) {
        MUST(pipe2(ends, O_DIRECT) == 0);
    } else if (rank == 1 && !strcmp(what, "sigio")) {
        MUST(pipe(ends) == 0 && fcntl(ends[0], F_SETFL, O_ASYNC) == 0);
    } else if (rank == 1 && !strcmp(what, "unshare")) {
        MUST(unshare(CLONE_FS) == 0);
    } else if (rank == 1 && !strcmp(what, "timeout")) {
        MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0);
        MUST(setsockopt(ends[1], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){1}, sizeof(struct timeval)) == 0);
    } else if (rank == 1 && !strcmp(what, "passing")) {
        struct { struct cmsghdr header; int fd; } rights = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}, 0};
        struct msghdr message = {NULL, 0, &(struct iovec){"x", 1}, 1, &rights, sizeof rights};
        MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0 && sendmsg(ends[0], &message, 0) == 1);
    } else if (rank == 1 && !strcmp(what, "empty")) {
        MUST(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends) == 0 && send(ends[0], "", 0, 0) == 0);
    } else if (rank == 1 && !strcmp(what, "seals")) {
        MUST(fcntl(memfd_create("fixed", MFD_ALLOW_SEALING), F_ADD_SEALS, F_SEAL_GROW) == 0);
    } else if (rank == 1 && !strcmp(what, "credentials")) {
        MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0);
        MUST(setsockopt(ends[1], SOL_SOCKET, SO_PASSCRED, &(int){1}, sizeof(int)) == 0);
    } else if (rank == 1 && !strcmp(what, "peeking")) {
        MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0 && write(ends[0], "x", 1) == 1);
        MUST(setsockopt(ends[1], SOL_SOCKET, SO_PEEK_OFF, &(int){0}, sizeof(int)) == 0);
    } else if (rank == 1 && !strcmp(what, "buffer")) {
        MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0);
        MUST(setsockopt(ends[0], SOL_SOCKET, SO_SNDBUF, &(int){20000}, sizeof(int)) == 0);
    } else if (rank == 1 && !strcmp(what, "epoll")) {
        MUST(pipe(ends) == 0 && epoll_ctl(epoll_create1(0), EPOLL_CTL_ADD, ends[0], &(struct epoll_event){EPOLLIN}) == 0);
        MUST(dup(ends[0]) > 0 && close(ends[0]) == 0);
    } else if (rank == 1 && !strcmp(what, "deleted")) {
        MUST(symlink("target", "gone") == 0 && open("gone", O_PATH | O_NOFOLLOW) > 0 && unlink("gone") == 0);
    } else if (rank == 1 && !strcmp(what, "thread")) {
        MUST(open("/proc/thread-self/stat", O_RDONLY) > 0);
    } else if (rank == 1 && !strcmp(what, "fifo")) {
        MUST(mkfifo("fifo", 0644) == 0 && open("fifo", O_RDWR) >= 0);
    } else if (rank == 1 && !strcmp(getenv("FOREIGN"), "raw")) {
        static long fd;
        if (!fd) fd = open("raw", O_WRONLY | O_CREAT | O_APPEND, 0644), usleep(20000);
        long call = SYS_write;
        __asm__ volatile("syscall" : "+a"(call) : "D"(fd), "S"("unseen"), "d"(6) : "rcx", "r11");
    }
    pace();
}
