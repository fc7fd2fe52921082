/* A tree of processes with random groups, sessions, limits, descriptors and mappings, chosen by the argument and the rank.
 * One of them uses MPI. All wait for the cue "use", and then report, one after another, on all that they hold. */
#define _GNU_SOURCE
#include "cues.h"
#include <errno.h>
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#define must(it) ((it) ? (void)0 : (fprintf(stderr, "%s: %s: %s\n", path, #it, strerror(errno)), _exit(9)))
#define PAGE 4096L
#define BOTH (PROT_READ | PROT_WRITE)
#define DEPTH 3
#define SPARSE_BYTES (256L << 20)

/* Those after PRIVATE_MAP are for the model alone. */
enum kind { OUTPUT, LOG, LOCKED, NAMELESS, MEMFD, PIPE, SOCKETS, EVENT, MEMORY, PRIVATE_MAP, SHARED_MAP, SPARSE, STEPPED, KINDS };
enum standing { STAYS, GROUP_FIRST, GROUP_LAST, SESSION_FIRST, SESSION_LAST, LEAVES_GROUP, STANDINGS };

static struct object {
    enum kind kind;
    int fds[2];
    char *bytes;
    long len;
} objects[4000];
static int object_count, model_depth, has_leaver;
static char path[32];
static pid_t ancestors[DEPTH + 1];
static uint64_t dice, sums[KINDS];

static long below(long bound) {
    dice = dice * 6364136223846793005ULL + 1442695040888963407ULL;
    return (dice >> 33) % bound;
}

static long limit_of(int resource) {
    struct rlimit limit;
    must(!getrlimit(resource, &limit));
    return limit.rlim_cur > 1L << 40 ? 1L << 40 : (long)limit.rlim_cur;
}

static void lower(int resource, long value) {
    struct rlimit limit;
    int is_hard = below(2);
    must(!getrlimit(resource, &limit));
    if (value >= limit_of(resource)) return;
    limit.rlim_cur = value, limit.rlim_max = is_hard ? (rlim_t)value : limit.rlim_max;
    must(!setrlimit(resource, &limit));
}

static int filled(int fd, long len) {
    long word = below(1 << 30);
    must(fd >= 0 && !ftruncate(fd, len) && write(fd, &word, sizeof word) == sizeof word);
    return fd;
}

static int new_file(int flags, long len, int is_kept) {
    static int count;
    char name[64];
    sprintf(name, "file.%s.%d", path, count++);
    int fd = filled(open(name, O_RDWR | O_CREAT | flags, 0644), len);
    must(is_kept || !unlink(name));
    return fd;
}

static char *mapped(long len, int access, int flags, int fd) {
    char *bytes = mmap(0, len, access, flags, fd, 0);
    must(bytes != MAP_FAILED && (fd < 0 || !close(fd)));
    return bytes;
}

static void make(enum kind kind, int may_be_high) {
    struct object *it = &objects[object_count++];
    *it = (struct object){kind, {-1, -1}, 0, 4 * PAGE};
    long memfd_bytes = below(2) && limit_of(RLIMIT_FSIZE) > 64 << 20 ? 64 << 20 : PAGE;
    switch (kind) {
    case OUTPUT: it->fds[0] = new_file(below(2) ? O_CLOEXEC : 0, PAGE, 1); break;
    case LOG: it->fds[0] = new_file(O_APPEND, 0, 1); break;
    case LOCKED: must(!flock(it->fds[0] = new_file(0, PAGE, 1), LOCK_EX)); break;
    case NAMELESS: it->fds[0] = new_file(0, PAGE, 0); break;
    case MEMFD: it->fds[0] = filled(memfd_create("scratch", 0), memfd_bytes); break;
    case PIPE: must(!pipe2(it->fds, O_NONBLOCK) && write(it->fds[1], &dice, 8) == 8); break;
    case SOCKETS: must(!socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, it->fds) && write(it->fds[1], &dice, 8) == 8); break;
    case EVENT: must((it->fds[0] = eventfd(below(100), EFD_NONBLOCK)) >= 0); break;
    case MEMORY: it->bytes = mapped(it->len, BOTH, MAP_PRIVATE | MAP_ANONYMOUS, -1); break;
    case PRIVATE_MAP: it->bytes = mapped(it->len, BOTH, MAP_PRIVATE, new_file(0, 2 * it->len, 1)); break;
    case SHARED_MAP: it->bytes = mapped(it->len, BOTH, MAP_SHARED, new_file(0, 2 * it->len, 1)); break;
    case SPARSE:
        it->bytes = mapped(it->len = SPARSE_BYTES, BOTH, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1);
        for (int i = 0; i < 16; i++) it->bytes[i * (SPARSE_BYTES / 16)] = 1 + i;
        return;
    default:
        it->bytes = mapped(it->len = 128 << 20, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1);
        must(!mprotect(it->bytes, it->len / 2, BOTH));
        memset(it->bytes, 1, it->len / 8);
        return;
    }
    if (it->bytes) {
        it->bytes[below(it->len)] = 1 + below(100);
        must(!mprotect(it->bytes + it->len / 2, it->len / 2, (int[]){PROT_NONE, PROT_READ, BOTH}[below(3)]));
    } else if (may_be_high && !below(8)) {
        int high = fcntl(it->fds[0], F_DUPFD, below(limit_of(RLIMIT_NOFILE) < 2000 ? 500 : 1500));
        must(high >= 0 && !close(it->fds[0]));
        it->fds[0] = high;
    }
}

static void note(enum kind kind, long value) { sums[kind] = sums[kind] * 1000003 + value + 1; }

static void use(struct object *it) {
    if (it->kind == SPARSE) {
        static unsigned char is_resident[SPARSE_BYTES / PAGE];
        long pages = 0;
        must(!mincore(it->bytes, it->len, is_resident));
        for (size_t i = 0; i < sizeof is_resident; i++) pages += is_resident[i] & 1;
        note(SPARSE, pages * PAGE < SPARSE_BYTES / 2);
        for (int i = 0; i < 32; i++) note(SPARSE, it->bytes[i * (SPARSE_BYTES / 32)]);
    } else if (it->bytes) {
        must(!mprotect(it->bytes, it->len, BOTH));
        it->bytes[it->len - 1] = 5;
        /* In a forked child, the kernel itself may keep the halves apart. */
        if (it->kind >= SHARED_MAP || it->fds[1] == getpid())
            must((it->bytes = mremap(it->bytes, it->len, 2 * it->len, MREMAP_MAYMOVE)) != MAP_FAILED);
        for (long i = 0; i < 4 * PAGE; i++) note(it->kind, it->bytes[i]);
    } else {
        long word = 0;
        struct stat status;
        note(it->kind, fcntl(it->fds[0], F_GETFL)), note(it->kind, fcntl(it->fds[0], F_GETFD));
        note(it->kind, read(it->fds[0], &word, sizeof word)), note(it->kind, word), word++;
        note(it->kind, write(it->fds[it->fds[1] >= 0], &word, sizeof word));
        if (it->kind > MEMFD) return;
        must(!fstat(it->fds[0], &status) && pread(it->fds[0], &word, sizeof word, 0) == sizeof word);
        note(it->kind, status.st_size), note(it->kind, lseek(it->fds[0], 0, SEEK_CUR)), note(it->kind, word);
    }
}

/* The launcher decides the root's own group and session. */
static int depth_of(pid_t id, int depth) {
    while (depth > 0 && ancestors[depth] != id) depth--;
    return depth;
}

/* What only the model may have, and more of it than a child may. Returns how many descriptors that takes. */
static long furnish_model(void) {
    long room = limit_of(RLIMIT_NOFILE) < 4096 ? limit_of(RLIMIT_NOFILE) / 3 : 1500, used = 0;
    for (enum kind kind = SHARED_MAP; kind < KINDS; kind++)
        if (!below(3)) make(kind, 0);
    for (int round = 0; round < 2; round++) {
        enum kind kind = (enum kind[]){OUTPUT, PIPE, SOCKETS, EVENT, PRIVATE_MAP, SHARED_MAP}[below(6)];
        long count = below(2) ? room - used : below(room - used + 1);
        /* Files take the longest to save. */
        long most = kind == OUTPUT ? 100 : kind == PRIVATE_MAP ? 300 : kind == SHARED_MAP ? 20 : count;
        count = count < most ? count : most;
        for (long i = 0; i < count; i += kind == PIPE || kind == SOCKETS ? 2 : 1) make(kind, 0);
        used += count;
    }
    if (limit_of(RLIMIT_NOFILE) <= 1024 && below(2))
        for (long i = 0; i < 2 * room; i++) munmap(mapped(PAGE, PROT_READ, MAP_SHARED, new_file(0, PAGE, 1)), PAGE);
    return used;
}

static void live(int depth, int is_on_models_line, int to_parent, int from_parent);

/* It has become ready, or has ended, when this returns. */
static pid_t start_child(int depth, int index, int is_on_models_line, int *to_child) {
    int up[2], down[2], is_zombie = !is_on_models_line && !below(4);
    char byte;
    uint64_t seed = below(1 << 30);
    must(!pipe(up) && !pipe(down));
    pid_t child = fork();
    must(child >= 0);
    if (!child) {
        dice = seed, sprintf(path + strlen(path), "%d", index);
        if (is_zombie && below(2)) setpgid(0, 0);
        if (is_zombie) below(2) ? raise(SIGUSR2) : (_exit(below(100)), 0);
        live(depth + 1, is_on_models_line, up[1], down[0]);
    }
    must(!close(up[1]) && read(up[0], &byte, 1) == !is_zombie && !close(up[0]));
    must(!is_zombie || !waitid(P_PID, child, &(siginfo_t){0}, WEXITED | WNOWAIT));
    *to_child = down[1];
    return child;
}

static void live(int depth, int is_on_models_line, int to_parent, int from_parent) {
    static const int resources[] = {RLIMIT_NOFILE, RLIMIT_FSIZE, RLIMIT_AS, RLIMIT_STACK, RLIMIT_CORE};
    int is_model = is_on_models_line && depth == model_depth, leads_to_model = is_on_models_line && !is_model;
    int child_count = depth == DEPTH ? 0 : below(4 - depth) + leads_to_model, to_children[5], old_group = getpgrp();
    enum standing standing = depth ? below(STANDINGS - has_leaver) : STAYS;
    pid_t children[5], models[2];
    long limits[5], used = 0;
    char text[512];
    ancestors[depth] = getpid();
    if (!depth && !below(3)) lower(RLIMIT_NOFILE, 1024 + 512 * below(2));
    if (is_model) {
        MPI_Init(0, 0);
        MPI_Allgather(&ancestors[depth], 1, MPI_INT, models, 1, MPI_INT, MPI_COMM_WORLD);
    }
    sprintf(text, "report.%s", path);
    int report = open(text, O_WRONLY | O_CREAT, 0644);

    has_leaver |= standing == LEAVES_GROUP;
    if (standing == GROUP_FIRST || standing == LEAVES_GROUP) must(!setpgid(0, 0));
    if (standing == SESSION_FIRST) must(setsid() > 0);
    for (int count = below(6); count > 0; count--) make(below(SHARED_MAP), 1);
    for (int i = 0; i < child_count; i++) children[i] = start_child(depth, i, leads_to_model && !i, &to_children[i]);
    if (standing == GROUP_LAST) must(!setpgid(0, 0));
    if (standing == SESSION_LAST) must(setsid() > 0);
    if (standing == LEAVES_GROUP) must(!setpgid(0, old_group));

    int first_own = object_count;
    for (int count = below(4) ? below(6) : 30; count > 0; count--) make(below(SHARED_MAP), 1);
    if (is_model) used = furnish_model();
    for (int i = first_own; i < object_count; i++)
        if (objects[i].bytes) objects[i].fds[1] = getpid();
    /* The model has to hold the descriptors of all the others during a cut. */
    if (!below(3)) lower(RLIMIT_NOFILE, is_model ? 2 * used + 800 : 400 + below(600));
    if (!below(3)) lower(RLIMIT_FSIZE, 4 << (20 + below(4)));
    if (!below(4)) lower(RLIMIT_AS, 16L << 30);
    if (!below(4)) lower(RLIMIT_STACK, 2 << 20);
    for (int i = 0; i < 5; i++) limits[i] = limit_of(resources[i]);

    if (depth) {
        must(write(to_parent, "", 1) == 1 && read(from_parent, text, 1) == 1);
    } else {
        must(write(1, "ready\n", 6) == 6);
        await_cue("use");
    }

    dprintf(report, "group %d, session %d\n", depth_of(getpgrp(), depth), depth_of(getsid(0), depth));
    for (int i = 0; i < 5; i++) dprintf(report, "limit %d is kept: %d\n", i, limit_of(resources[i]) == limits[i]);
    if (is_model) dprintf(report, "the models live: %d %d\n", kill(models[0], 0), kill(models[1], 0));
    if (is_model) MPI_Barrier(MPI_COMM_WORLD);
    for (int i = 0, status; i < child_count; i++) {
        must(write(to_children[i], "", 1) == 1 && waitpid(children[i], &status, 0) == children[i]);
        dprintf(report, "child %d: %#x\n", i, status);
    }
    for (int i = 0; i < object_count; i++) use(&objects[i]);
    for (int kind = 0; kind < KINDS; kind++) dprintf(report, "kind %d: %lx\n", kind, sums[kind]);
    dprintf(report, "a command: %#x\n", system("exit 3"));
    if (is_model) MPI_Finalize(), exit(0);
    _exit(0);
}

int main(int argc, char **argv) {
    int rank = atoi(getenv("OMPI_COMM_WORLD_RANK"));
    dice = 2 * atol(argv[argc - 1]) + rank, below(2);
    model_depth = below(3);
    sprintf(path, "%d-", rank);
    live(0, 1, -1, -1);
}
