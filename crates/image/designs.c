/* Ways to save memory that is rewritten without rest, side by side. `designs MB DESIGN GB_PER_S [RANKS]`
 *
 * Each rank sweeps its state, takes three snapshots, and drains them through a pipe at the given rate. Printed, as
 * means over the ranks and the last two snapshots: the pause, the time lost, the time to pack again, and one memcpy.
 *
 *   clone    small pages, written in order of address
 *   budget   the same, but the program waits for the first 40 ms of it
 *   ahead    huge pages, lent to the pipe, those that the program has not reached first
 *   staged   huge pages, which the clone copies to fresh ones as fast as it can
 *   protect  no clone: userfaultfd holds each write until its 2 MiB have been copied (needs root)
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { HUGE = 2 << 20, WINDOW = 256 << 10, COLLAPSE = 25, SNAPSHOTS = 3 };
enum { WAITING, TAKEN, STAGED };

static char *state, *stage, *design;
static volatile char *fates, is_written;
static long stretches;
static int out, pagemap, faults;
static struct { double pause, lost, packing, copy; pthread_barrier_t all; } *shared, own;

static int is(const char *name) { return !strcmp(design, name); }
static int has_small_pages(void) { return is("clone") || is("budget"); }

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

static char *allocate(void) {
    size_t start = (size_t)mmap(0, (stretches + 1) * HUGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANON, -1, 0);
    return (char *)((start + HUGE - 1) / HUGE * HUGE);
}

static void sweep(void) {
    uint64_t *words = (uint64_t *)state;
    for (long at = 0, count = stretches * HUGE / 8; at < count; at++) words[at] = words[at] * 3 + 1;
}

static void drain(int in, double rate) {
    static char buffer[WINDOW];
    double due = 0;
    for (ssize_t count; (count = read(in, buffer, WINDOW)) > 0;) {
        due = (due < now() - .002 ? now() - .002 : due) + count / rate;
        if (due > now() + .001) usleep((due - now()) * 1e6 + 1);
    }
    _exit(0);
}

static void write_and_release(char *stretch) {
    for (long done = 0; done < HUGE;) {
        struct iovec rest = {stretch + done, WINDOW - done % WINDOW};
        done += has_small_pages() ? writev(out, &rest, 1) : vmsplice(out, &rest, 1, 0);
    }
    madvise(stretch, HUGE, MADV_DONTNEED);
}

static int is_overtaken(long at) {
    uint64_t entry;
    return pread(pagemap, &entry, 8, (size_t)(state + at * HUGE) / 4096 * 8) == 8 && entry >> 56 & 1;
}

static void *stage_all(void *unused) {
    for (long at = stretches - 1; at >= 0; at--) {
        int stays = is_overtaken(at);
        if (!stays) memcpy(stage + at * HUGE, state + at * HUGE, HUGE), madvise(state + at * HUGE, HUGE, MADV_DONTNEED);
        fates[at] = stays ? TAKEN : STAGED;
    }
    return NULL;
}

static void be_the_clone(void) {
    pagemap = open("/proc/self/pagemap", O_RDONLY);
    if (is("staged")) pthread_create(&(pthread_t){0}, NULL, stage_all, NULL);
    for (long at = stretches - 1; is("staged") && at >= 0; at--) {
        while (fates[at] == WAITING) usleep(200);
        write_and_release((fates[at] == STAGED ? stage : state) + at * HUGE);
    }
    for (int pass = 0; is("ahead") && pass < 2; pass++)
        for (long at = stretches - 1; at >= 0; at--)
            if (fates[at] == WAITING && (pass || !is_overtaken(at))) write_and_release(state + at * HUGE), fates[at] = TAKEN;
    for (long at = 0; has_small_pages() && at < stretches; at++) write_and_release(state + at * HUGE);
    _exit(0);
}

static void protect(char *start, long bytes, int mode) {
    ioctl(faults, UFFDIO_WRITEPROTECT, &(struct uffdio_writeprotect){{(size_t)start, bytes}, mode});
}

static void copy_and_open(long at) {
    if (!__sync_bool_compare_and_swap(&fates[at], WAITING, TAKEN)) return;
    memcpy(stage + at * HUGE, state + at * HUGE, HUGE);
    protect(state + at * HUGE, HUGE, 0);
    fates[at] = STAGED;
}

static void *serve_faults(void *unused) {
    for (struct uffd_msg fault; read(faults, &fault, sizeof fault) > 0;)
        copy_and_open((fault.arg.pagefault.address - (size_t)state) / HUGE);
    return NULL;
}

static void *write_protected(void *unused) {
    for (long at = stretches - 1; at >= 0; at--) {
        for (copy_and_open(at); fates[at] != STAGED;) usleep(100);
        write_and_release(stage + at * HUGE);
    }
    is_written = 1;
    return NULL;
}

static void snapshot(double weight) {
    double began = now();
    for (long at = 0; !has_small_pages() && at < stretches; at++) madvise(state + at * HUGE, HUGE, COLLAPSE);
    own.packing += (now() - began) * weight;
    pthread_barrier_wait(&shared->all);
    sweep(), began = now(), sweep(), sweep();
    double usual = (now() - began) / 2;
    int sweeps = 1, clone = 0;
    memset((char *)fates, WAITING, stretches), is_written = 0;
    pthread_barrier_wait(&shared->all);

    began = now();
    if (is("protect"))
        protect(state, stretches * HUGE, UFFDIO_WRITEPROTECT_MODE_WP), pthread_create(&(pthread_t){0}, NULL, write_protected, NULL);
    else if ((clone = fork()) == 0)
        be_the_clone();
    if (is("budget") && now() - began < .04) usleep((.04 - (now() - began)) * 1e6 + 1);
    own.pause += (now() - began) * weight;
    do sweep(), sweeps++;
    while (clone ? !waitpid(clone, NULL, WNOHANG) : !is_written);
    sweep();
    own.lost += (now() - began - sweeps * usual) * weight;
}

static void be_a_rank(double rate, int ranks) {
    int ends[2];
    if (pipe(ends) || fcntl(ends[1], F_SETPIPE_SZ, 1 << 20) < 0) _exit(1);
    if (out = ends[1], fork() == 0) close(out), drain(ends[0], rate);
    state = allocate(), stage = allocate(), fates = calloc(stretches, 1);
    madvise(stage, stretches * HUGE, MADV_HUGEPAGE);
    memset(state, 1, stretches * HUGE), memset(stage, 1, stretches * HUGE);
    pthread_barrier_wait(&shared->all);
    double began = now();
    memcpy(stage, state, stretches * HUGE);
    own.copy = (now() - began) / ranks;
    madvise(stage, stretches * HUGE, MADV_DONTNEED);
    if (is("protect")) {
        struct uffdio_register all = {{(size_t)state, stretches * HUGE}, UFFDIO_REGISTER_MODE_WP};
        faults = syscall(SYS_userfaultfd, 0);
        if (ioctl(faults, UFFDIO_API, &(struct uffdio_api){UFFD_API}) || ioctl(faults, UFFDIO_REGISTER, &all)) abort();
        pthread_create(&(pthread_t){0}, NULL, serve_faults, NULL);
    }
    for (int number = 0; number < SNAPSHOTS; number++) snapshot(number ? 1. / (SNAPSHOTS - 1) / ranks : 0);
}

int main(int count, char **arguments) {
    int ranks = count > 4 ? atoi(arguments[4]) : 1;
    stretches = atol(arguments[1]) / 2, design = arguments[2];
    shared = mmap(0, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANON, -1, 0);
    pthread_barrierattr_t across;
    pthread_barrierattr_init(&across), pthread_barrierattr_setpshared(&across, PTHREAD_PROCESS_SHARED);
    pthread_barrier_init(&shared->all, &across, ranks);
    for (int rank = 0; rank < ranks; rank++) {
        if (fork()) continue;
        be_a_rank(atof(arguments[3]) * 1e9, ranks);
        for (int turn = 0; turn < ranks; turn++, pthread_barrier_wait(&shared->all))
            if (turn == rank)
                shared->pause += own.pause, shared->lost += own.lost, shared->packing += own.packing, shared->copy += own.copy;
        _exit(0);
    }
    while (wait(NULL) > 0) {}
    printf("%-7s at %s GB/s: pause %.1f, lost %.0f, packing %.0f, memcpy %.0f ms\n", design, arguments[3],
           shared->pause * 1e3, shared->lost * 1e3, shared->packing * 1e3, shared->copy * 1e3);
}
