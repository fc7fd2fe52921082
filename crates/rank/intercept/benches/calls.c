/* What one system call costs, in nanoseconds, by the way in which it is made. Compare:
 *     cc -O2 -fopenmp -o calls calls.c && ./calls && cutline run -n 1 --interval off ./calls
 * Each figure is the least of many short rounds, so that other work on the machine matters little. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static double now_ns(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e9 + time.tv_nsec;
}

#define MEASURE(name, calls, statement) do { \
        double least = 1e18; \
        for (int round = 0; round < 200; round++) { \
            double start = now_ns(); \
            for (int call = 0; call < (calls); call++) { statement; } \
            double each = (now_ns() - start) / (calls); \
            if (each < least) least = each; \
        } \
        printf("%-36s %9.0f\n", name, least); \
    } while (0)

static inline long inline_call(long number, void *a, long b) {
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(1L) : "rcx", "r11", "memory");
    return number;
}

static __attribute__((noinline)) void wake(int *word) { inline_call(SYS_futex, word, FUTEX_WAKE_PRIVATE); }

static void run_true(void) {
    pid_t child;
    posix_spawn(&child, "/bin/true", NULL, NULL, (char *[]){"true", NULL}, environ);
    waitpid(child, NULL, 0);
}

int main(void) {
    static int word;
    static sigset_t none;
    static struct stat status;
    static struct rusage usage;
    static struct iovec vector = {&word, 1};
    char *page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    int null = open("/dev/null", O_WRONLY);
    pthread_barrier_t barrier;
    pthread_barrier_init(&barrier, NULL, 1);

    MEASURE("getuid", 1000, getuid());
    MEASURE("sched_yield", 1000, sched_yield());
    MEASURE("brk", 1000, brk(sbrk(0)));
    MEASURE("madvise", 1000, madvise(page, 4096, MADV_DONTNEED));
    MEASURE("futex, by syscall()", 1000, syscall(SYS_futex, &word, FUTEX_WAKE_PRIVATE, 1));
    MEASURE("futex, inside the C library", 1000, pthread_barrier_wait(&barrier));
    MEASURE("futex, by inline assembly", 1000, wake(&word));
    MEASURE("a parallel region of one thread", 1000, _Pragma("omp parallel num_threads(1)") __asm__ volatile(""));
    MEASURE("getuid, by inline assembly", 1000, inline_call(SYS_getuid, NULL, 0));
    MEASURE("sigprocmask", 1000, sigprocmask(SIG_BLOCK, &none, NULL));
    MEASURE("getrusage", 1000, getrusage(RUSAGE_SELF, &usage));
    MEASURE("write to /dev/null", 1000, (void)!write(null, &word, 1));
    MEASURE("writev to /dev/null", 1000, (void)!writev(null, &vector, 1));
    MEASURE("stat", 100, stat("/", &status));
    MEASURE("starting /bin/true", 1, run_true());
    return 0;
}
