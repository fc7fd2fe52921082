/* Duplicates that share an offset, flags, devices, and pipes, sockets and counters with something in them. */
#include "habit.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

static int file, twin, apart, zeros, status, tube[2], pair[2], counter, watcher;

static void open_all(void) {
    MUST((file = open(text("file.%d", rank), O_RDWR | O_CREAT | O_CLOEXEC, 0644)) > 0);
    MUST((twin = dup2(file, 700)) == 700 && (apart = open(text("file.%d", rank), O_RDONLY)) > 0);
    MUST((zeros = open("/dev/zero", O_RDONLY)) > 0 && (status = open("/proc/self/comm", O_RDONLY)) > 0);
    MUST(pipe2(tube, O_NONBLOCK) == 0 && socketpair(AF_UNIX, SOCK_STREAM, 0, pair) == 0);
    MUST((counter = eventfd(0, 0)) > 0 && (watcher = epoll_create1(0)) > 0);
    MUST(epoll_ctl(watcher, EPOLL_CTL_ADD, tube[0], &(struct epoll_event){EPOLLIN, {.u64 = 77}}) == 0);
    MUST(freopen(text("errors.%d", rank), "w", stderr));
}

static void take(int fd, size_t most) {
    char bytes[64];
    ssize_t count = read(fd, bytes, most);
    MUST(count > 0);
    witness(bytes, count);
}

static void step(int number) {
    if (number == 0) open_all();
    put(file, text("%d,", number)), put(twin, "twin\n");
    put(tube[1], text("%d", number)), put(pair[0], "one"), put(pair[0], text("%d", number)), put(pair[1], "back");
    MUST(eventfd_write(counter, number + 1) == 0);
    fprintf(stderr, "%d\n", number);
    pace();

    struct epoll_event event;
    MUST(epoll_wait(watcher, &event, 1, 0) == 1 && event.data.u64 == 77);
    take(apart, 5), take(zeros, 3), take(tube[0], 64), take(counter, 8);
    take(pair[1], 2), take(pair[1], 64), take(pair[0], 64);
    MUST(pread(status, &event, 1, 0) == 1 && read(tube[0], &event, 1) == -1 && errno == EAGAIN);
    MUST(fcntl(file, F_GETFD) == FD_CLOEXEC && fcntl(twin, F_GETFD) == 0);
    closefrom(701);

    char program[256] = "";
    MUST(readlink("/proc/self/exe", program, sizeof program - 1) > 0 && !strcmp(basename(program), "descriptors"));
}
