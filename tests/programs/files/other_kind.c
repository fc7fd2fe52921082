/* other_kind TYPE MOUNT LOG COMMAND...: runs a command to which the file system at MOUNT has that type, in hexadecimal.
 * LOG gets a line "CALL PATH" for each call there that writes, syncs or changes a name, in the order in which they begin. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

/* The arguments that hold a descriptor and a path, or -1. */
static const struct { int number; const char *name; int fd, path; } CALLS[] = {
    {SYS_fstatfs, NULL, 0, -1},       {SYS_fsync, "sync", 0, -1},      {SYS_fdatasync, "sync", 0, -1},
    {SYS_write, "write", 0, -1},      {SYS_pwrite64, "write", 0, -1},  {SYS_symlinkat, "name", 1, 2},
    {SYS_renameat, "name", 2, 3},     {SYS_renameat2, "name", 2, 3},   {SYS_mkdirat, "name", 0, 1},
#ifdef SYS_rename
    {SYS_symlink, "name", -1, 1},     {SYS_rename, "name", -1, 1},     {SYS_mkdir, "name", -1, 0},
#endif
};
enum { COUNT = sizeof CALLS / sizeof *CALLS };

/* Opens the call's file, or the directory of its path, whose last part it leaves in `last`. */
static int subject(const struct seccomp_notif *call, int which, char *last) {
    char path[4096] = "", link[8192], *rest = path;
    int fd = CALLS[which].fd < 0 ? AT_FDCWD : (int)call->data.args[CALLS[which].fd], skipped = 0;
    if (CALLS[which].path >= 0) {
        sprintf(link, "/proc/%d/mem", call->pid);
        int memory = open(link, O_RDONLY);
        if (pread(memory, path, sizeof path - 1, call->data.args[CALLS[which].path]) < 0) *path = 0;
        close(memory);
        if (sscanf(path, "/proc/%*[a-z-]/fd/%d/%n", &fd, &skipped) == 1) rest += skipped;
    }
    if (*rest == '/') strcpy(link, rest);
    else if (fd == AT_FDCWD) sprintf(link, "/proc/%d/cwd/%s", call->pid, rest);
    else sprintf(link, "/proc/%d/fd/%d%s%s", call->pid, fd, *rest ? "/" : "", rest);
    *last = 0;
    if (*rest) strcpy(last, strrchr(link, '/')), *strrchr(link, '/') = 0;
    return open(link, O_PATH);
}

static void answer(int listener, long type, dev_t device, FILE *log) {
    struct seccomp_notif call = {0};
    if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call)) return;
    struct seccomp_notif_resp reply = {.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
    int which = 0;
    while (CALLS[which].number != call.data.nr) which++;
    char last[4096], link[64], path[4096] = "";
    struct stat status;
    struct statfs system;
    int file = subject(&call, which, last);
    if (!fstat(file, &status) && status.st_dev == device) {
        sprintf(link, "/proc/self/fd/%d", file);
        if (CALLS[which].name) {
            if (readlink(link, path, sizeof path - 1) > 0) fprintf(log, "%s %s%s\n", CALLS[which].name, path, last);
            fflush(log);
        } else if (!fstatfs(file, &system) && !ioctl(listener, SECCOMP_IOCTL_NOTIF_ID_VALID, &call.id)) {
            system.f_type = type, reply.flags = 0;
            struct iovec here = {&system, sizeof system}, there = {(void *)call.data.args[1], sizeof system};
            process_vm_writev(call.pid, &here, 1, &there, 1, 0);
        }
    }
    close(file), ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &reply);
}

int main(int argc, char **argv) {
    struct stat mount;
    int pair[2], listener;
    if (argc < 5 || stat(argv[2], &mount) || socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, pair)) return 99;
    union { struct cmsghdr header; char room[CMSG_SPACE(sizeof(int))]; } control = {
        .header = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS}};
    struct msghdr message = {.msg_iov = &(struct iovec){&(char){0}, 1}, .msg_iovlen = 1,
                             .msg_control = &control, .msg_controllen = sizeof control};
    /* The command keeps this process's number. The watcher ends with the last process that it watches. */
    if (fork() == 0) {
        if (fork() != 0) return 0;
        close(pair[0]);
        if (recvmsg(pair[1], &message, 0) != 1) return 99;
        memcpy(&listener, CMSG_DATA(&control.header), sizeof listener);
        FILE *log = fopen(argv[3], "a");
        struct pollfd waiting = {.fd = listener, .events = POLLIN};
        while (poll(&waiting, 1, -1) == 1 && waiting.revents & POLLIN)
            answer(listener, strtol(argv[1], NULL, 16), mount.st_dev, log);
        return 0;
    }
    struct sock_filter filter[COUNT + 3] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0)};
    for (int it = 0; it < COUNT; it++)
        filter[1 + it] = (struct sock_filter)BPF_JUMP(BPF_JMP | BPF_JEQ, CALLS[it].number, COUNT - it, 0);
    filter[COUNT + 1] = (struct sock_filter)BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW);
    filter[COUNT + 2] = (struct sock_filter)BPF_STMT(BPF_RET, SECCOMP_RET_USER_NOTIF);
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &(struct sock_fprog){COUNT + 3, filter});
    memcpy(CMSG_DATA(&control.header), &listener, sizeof listener);
    if (listener < 0 || sendmsg(pair[0], &message, 0) != 1) return 99;
    execvp(argv[4], argv + 4);
    return 99;
}
