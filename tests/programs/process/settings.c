/* Sets as much as a process can have the kernel remember, and then waits. The test compares what /proc shows.
 * What /proc does not show is checked here. */
#include "habit.h"

#include <fcntl.h>
#include <linux/membarrier.h>
#include <linux/mempolicy.h>
#include <poll.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

enum { MB = 1 << 20 };
static const unsigned long FIRST_NODE = 1;
static pthread_barrier_t ready;

static void *filled(size_t bytes, int flags) {
    void *start = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0);
    CHECK(start != MAP_FAILED);
    return memset(start, 1, bytes);
}

static void ignore(int signal) {}

static void write_setting(const char *path, const char *value) {
    int fd = open(path, O_WRONLY);
    CHECK(write(fd, value, strlen(value)) > 0 && close(fd) == 0);
}

static void set_memory(void) {
    /* A kernel or a container may lack huge pages, merging or NUMA, and then there is nothing to restore. */
    const int advice[] = {MADV_HUGEPAGE, MADV_NOHUGEPAGE, MADV_DONTDUMP, MADV_MERGEABLE,
                          MADV_SEQUENTIAL, MADV_RANDOM, MADV_DONTFORK, MADV_WIPEONFORK};
    for (int index = 0; index < 8; index++) madvise(filled(MB, 0), MB, advice[index]);
    syscall(SYS_mbind, filled(MB, 0), MB, MPOL_BIND, &FIRST_NODE, 64, 0);
    syscall(SYS_mbind, filled(MB, 0), MB, MPOL_PREFERRED, &FIRST_NODE, 64, 0);
    CHECK(mlock(filled(8192, 0), 8192) == 0 && mlock2(filled(8192, 0), 8192, MLOCK_ONFAULT) == 0);
    CHECK(mprotect(filled(MB, MAP_NORESERVE), 4096, PROT_READ) == 0);
    CHECK(mmap(NULL, MB, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0) != MAP_FAILED);
    CHECK(prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0) == 0);
}

static void set_descriptors(void) {
    int file = open("table", O_RDWR | O_CREAT | O_APPEND, 0600), ends[2], pair[2], epoll = epoll_create1(EPOLL_CLOEXEC);
    CHECK(ftruncate(file, MB) == 0 && lseek(file, 77, SEEK_SET) == 77 && dup2(file, 40) == 40 && flock(file, LOCK_SH) == 0);
    CHECK(mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, file, 4096) != MAP_FAILED);
    CHECK(mmap(NULL, 8192, PROT_READ, MAP_PRIVATE, open("input", O_RDONLY), 0) != MAP_FAILED);
    CHECK(pipe2(ends, O_NONBLOCK) == 0 && socketpair(AF_UNIX, SOCK_STREAM, 0, pair) == 0);
    CHECK(epoll_ctl(epoll, EPOLL_CTL_ADD, ends[0], &(struct epoll_event){EPOLLIN | EPOLLET, {.u64 = 9}}) == 0);
    sigset_t signals = block(SIGUSR2);
    CHECK(eventfd(5, EFD_SEMAPHORE) > 0 && signalfd(-1, &signals, 0) > 0 && memfd_create("scratch", 0) > 0);
    struct itimerspec hourly = {{3600}, from_ns(now_ns(CLOCK_MONOTONIC) - 7300 * 1000 * MS)};
    if (hourly.it_value.tv_sec < 0 || hourly.it_value.tv_nsec < 0) hourly.it_value = from_ns(now_ns(CLOCK_MONOTONIC));
    struct pollfd timer = {timerfd_create(CLOCK_MONOTONIC, 0), POLLIN};
    CHECK(timerfd_settime(timer.fd, TFD_TIMER_ABSTIME, &hourly, NULL) == 0);
    /* Until somebody asks, /proc shows one tick however many periods have passed, and a snapshot does ask. */
    CHECK(poll(&timer, 1, -1) == 1 && timerfd_gettime(timer.fd, &hourly) == 0);
}

static void set_process(void) {
    for (int resource = 0; resource < RLIM_NLIMITS; resource++) {
        struct rlimit limit;
        CHECK(getrlimit(resource, &limit) == 0);
        limit.rlim_max = limit.rlim_max == RLIM_INFINITY ? 1ULL << 46 : limit.rlim_max - (limit.rlim_max > 1);
        if (limit.rlim_cur >= limit.rlim_max) limit.rlim_cur = limit.rlim_max - (limit.rlim_max > 0);
        /* The kernel counts this one in nanoseconds. */
        if (resource == RLIMIT_CPU) limit = (struct rlimit){100000, 200000};
        CHECK(setrlimit(resource, &limit) == 0);
    }
    timer_t timer;
    CHECK(timer_create(CLOCK_BOOTTIME, &(struct sigevent){{.sival_int = 3}, SIGALRM, SIGEV_SIGNAL}, &timer) == 0);
    umask(027), handle(SIGHUP, ignore, 0), handle(SIGPIPE, SIG_IGN, 0), kill(getpid(), SIGUSR2);
    write_setting("/proc/self/oom_score_adj", "321"), write_setting("/proc/self/coredump_filter", "0x7");
    CHECK(mkdir("below", 0700) == 0 && chdir("below") == 0);
}

/* Each of the two threads has values of its own. */
static void *set_thread_and_wait(void *argument) {
    int is_main = argument == NULL, io_priority = is_main ? 2 << 13 | 6 : 3 << 13, mode = -1;
    int policy = is_main ? MPOL_INTERLEAVE : MPOL_BIND;
    CHECK(prctl(PR_SET_NAME, is_main ? "first" : "second") == 0 && nice(is_main ? 1 : 2) != -1);
    CHECK(sched_setscheduler(0, is_main ? SCHED_OTHER : SCHED_BATCH, &(struct sched_param){0}) == 0);
    CHECK(syscall(SYS_ioprio_set, 1, 0, io_priority) == 0 && prctl(PR_SET_TIMERSLACK, 1234 + is_main) == 0);
    int has_numa = syscall(SYS_set_mempolicy, policy, &FIRST_NODE, 64) == 0;
    if (is_main) personality(ADDR_NO_RANDOMIZE);
    else block(SIGUSR1), raise(SIGUSR1), prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    pthread_barrier_wait(&ready);
    if (is_main) puts("all is set");
    await_cue("end");
    CHECK(syscall(SYS_ioprio_get, 1, 0) == io_priority && prctl(PR_GET_TIMERSLACK) == 1234 + is_main);
    CHECK(!has_numa || (syscall(SYS_get_mempolicy, &mode, NULL, 0, 0, 0) == 0 && mode == policy));
    return NULL;
}

int main(void) {
    set_memory(), set_descriptors(), set_process();
    pthread_barrier_init(&ready, NULL, 2);
    pthread_t second = start(set_thread_and_wait, "second");
    set_thread_and_wait(NULL), join(second);
    return passed();
}
