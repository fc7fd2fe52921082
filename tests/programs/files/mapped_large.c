/* Shared mappings too large to copy in the pause, one of a file and one of none, written to in every way that
 * could trip over their protection: by the kernel, by a thread that blocks all signals, by a signal handler, by a
 * child, and beside a handler for faults that is the program's own, runs once, and has a small stack. */
#include "habit.h"

#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/wait.h>

enum { MB = 1 << 20, PARTS = 12, BYTES = PARTS * MB, BOTH = PROT_READ | PROT_WRITE };

static char *views[2], *trap;
static int source, pair[2], jobs[2], results[2], faults;
static sigjmp_buf escape;

/* Each way of writing has a megabyte of its own, so that it is the first there after a cut. */
static uint64_t *part(int view, int number) { return (uint64_t *)(views[view] + number * MB); }
static void stir(uint64_t *word) { *word = *word * 31 + 7; }

static void on_fault(int signal, siginfo_t *info, void *context) {
    faults += info->si_addr == trap ? 1 : 1000;
    stir(part(0, 11)), stir(part(1, 11));
    siglongjmp(escape, 1);
}

static void expect_a_fault(void) {
    struct sigaction action = {.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESETHAND};
    MUST(sigaction(SIGSEGV, &action, NULL) == 0);
}

/* Most cuts find this thread waiting in a read into the mapping. */
static void *help(void *unused) {
    sigset_t all;
    for (int view = 0;; view = !view) {
        MUST(sigfillset(&all) == 0 && pthread_sigmask(SIG_BLOCK, &all, NULL) == 0);
        MUST(read(jobs[0], part(view, 10), 8) == 8);
        stir(part(view, 9));
        MUST(write(results[1], part(view, 10), 8) == 8);
    }
}

static void begin(void) {
    static char small_stack[16 << 10];
    int fd = open(text("own.%d", rank), O_RDWR | O_CREAT, 0644);
    MUST(fd >= 0 && ftruncate(fd, BYTES) == 0);
    MUST((views[0] = mmap(NULL, BYTES, BOTH, MAP_SHARED, fd, 0)) != MAP_FAILED);
    MUST((views[1] = mmap(NULL, BYTES, BOTH, MAP_SHARED | MAP_ANONYMOUS, -1, 0)) != MAP_FAILED);
    MUST((trap = mmap(NULL, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) != MAP_FAILED);
    source = fd;
    MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, pair) == 0 && pipe(jobs) == 0 && pipe(results) == 0);
    MUST(sigaltstack(&(stack_t){.ss_sp = small_stack, .ss_size = sizeof small_stack}, NULL) == 0);
    MUST(pthread_create(&(pthread_t){0}, NULL, help, NULL) == 0);
    expect_a_fault();
}

static void write_in_every_way(int view, int number) {
    for (int at = 0; at < PARTS; at++) witness(part(view, at), 8), witness(part(view, at + 1) - 1, 8);
    uint64_t word = digest;
    /* Across a boundary, where the kernel would stop short. What is read is the file's view of recent stores. */
    MUST(pread(source, part(view, 8) - 1, 16, 0) == 16);
    MUST(preadv(source, (struct iovec[]){{part(view, 6), 8}, {part(view, 5), 8}}, 2, 0) == 16);
    MUST(send(pair[0], &word, 8, 0) == 8 && recv(pair[1], part(view, 4), 8, 0) == 8);
    MUST(fstat(source, (struct stat *)part(view, 3)) == 0 && ((struct stat *)part(view, 3))->st_size == BYTES);
    memset(part(view, 3), number, sizeof(struct stat));
    MUST(write(jobs[1], &word, 8) == 8 && read(results[0], &word, 8) == 8 && word == digest);
    MUST(mprotect(part(view, 2), 4096, BOTH) == 0);
    stir(part(view, 2)), stir(part(view, 0)), stir(part(view, 0) + 1);
}

static void step(int number) {
    if (number == 0) begin();
    for (int view = 0; view < 2; view++) write_in_every_way(view, number);
    if (sigsetjmp(escape, 1) == 0) *(volatile char *)trap = 1;
    MUST(faults == number + 1 && signal(SIGSEGV, SIG_DFL) == SIG_DFL);
    if (number % 2) expect_a_fault();
    pace();
    stir(part(0, 1));
    expect_a_fault();
    if (number % 16 == 5) {
        pid_t child = fork();
        if (child == 0) stir(part(0, 1)), stir(part(1, 1)), _exit(0);
        MUST(waitpid(child, NULL, 0) == child);
    }
    if (number % 16 == 10) MUST(mremap(views[1], BYTES, BYTES, 0) == views[1]);
    if (number % 16 == 15) {
        MUST(mmap(part(0, 1), 8 * MB, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == part(0, 1));
        MUST(mmap(part(0, 1), 8 * MB, BOTH, MAP_SHARED | MAP_FIXED, source, MB) == part(0, 1));
    }
}
