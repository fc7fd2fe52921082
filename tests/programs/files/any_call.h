/* Every kind of call about files, with arguments at random. A line is noted for each, so the first that
 * differs from the plain run's shows where things went wrong. */
#include <dirent.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <sys/xattr.h>

#define COUNT(array) (sizeof(array) / sizeof *(array))
#define ONE_OF(...) ((long[]){__VA_ARGS__}[below(COUNT(((long[]){__VA_ARGS__})))])
#define SAY(call, ...) ({ long result = call; say(result, #call, text(__VA_ARGS__)); })

enum { SLOTS = 6, MAPPED_BYTES = 200000 };

/* A folder, and what this rank holds in it. Descriptors are 0 while they are closed. */
static struct area {
    char top[256];
    int fds[SLOTS];
    FILE *stream;
    /* Only in a rank's own: memory that ranks share is refused. The descriptor tells how long the file is. */
    char *map;
    int map_fd, is_private;
} own, common, *area = &own;

static unsigned dice;
/* The step and the rank, by which the lines are sorted. */
static char speaker[16], line[1024];
static FILE *diary;
/* The folder where it began, and whether it has left that for one of its own. */
static char start[128];
static int is_in_a_folder;
static char bytes[3 << 20];

static int is_seeded(void) { return getenv("SEED") != NULL; }

static int below(int limit) { return rand_r(&dice) % limit; }

static const char *any_folder(void) { return text("%s/%c", area->top, 'x' + below(3)); }

static const char *any_file(void) { return text("%s/%c", any_folder(), 'a' + below(3)); }

/* Folders get the names of files, and files those of folders. */
static const char *any_path(void) {
    return below(6) ? any_file() : below(3) ? any_folder() : text("%s/a", any_file());
}

/* Now and then beyond the sizes at which cutline does things differently. */
static int any_length(void) { return below(ONE_OF(9, 9, 300, 300, 5000, 70000, 70000, below(4) ? 9 : 1500000)); }

/* Without the start of each path, which differs from run to run. */
static void note_line(void) {
    for (char *at; (at = strstr(line, start));) memmove(at, at + strlen(start), strlen(at + strlen(start)) + 1);
    witness(line, strlen(line)), fputs(line, diary);
}

#define note(...) (sprintf(line, __VA_ARGS__), note_line())

static long say(long result, const char *call, const char *details) {
    const char *error = result < 0 ? strerror(errno) : "";
    if (is_seeded()) note("%s: %.*s %s = %ld %s\n", speaker, (int)strcspn(call, "("), call, details, result, error);
    else witness_number(result);
    return result;
}

static long hash(const char *start, long count) {
    uint32_t sum = 0;
    for (long at = 0; at < count; at++) sum += (start[at] + 1) * (uint32_t)(at * 2654435761u | 1);
    return count < 0 ? -1 : (long)sum;
}

static void hold(int *slot, int fd) {
    if (*slot) close(*slot);
    *slot = fd;
}

/* The numbers of descriptors differ from a plain run's. */
static int keep(int *slot, int fd) { return fd < 0 ? fd : (hold(slot, fd), 0); }

static int any_flags(void) {
    int flags = ONE_OF(O_RDONLY, O_WRONLY, O_RDWR, O_RDWR);
    flags |= ONE_OF(0, O_CREAT, O_CREAT, O_CREAT | O_EXCL, O_CREAT | O_TRUNC, O_TRUNC);
    return flags | ONE_OF(0, 0, 0, 0, O_APPEND, O_APPEND, O_NOFOLLOW, O_CLOEXEC, O_PATH, O_DSYNC);
}

/* Only times that the program has set, and no mapping can have changed. Counts of links include the journal's. */
static const char *describe(int result, const struct stat *status) {
    if (result < 0) return "nothing";
    long time = status->st_mtime < 1000 && area == &common ? status->st_mtime : -1;
    if (S_ISLNK(status->st_mode)) return "a link";
    if (S_ISDIR(status->st_mode) && !status->st_nlink) return "a deleted folder";
    if (S_ISDIR(status->st_mode)) return text("%o, time %ld", status->st_mode, time);
    return text("%o, %ld bytes, time %ld", status->st_mode, status->st_size, time);
}

static int is_same(const struct stat *one, const struct stat *other) {
    return one->st_dev == other->st_dev && one->st_ino == other->st_ino;
}

static void call_by_name(const char *path, const char *other) {
    int mode = ONE_OF(0755, 0700, 0750, 0755, 0555), length = any_length();
    struct timespec times[2] = {{below(1000), 0}, {below(1000), 0}};
    /* From a folder's place some of these lead one level above the area, which is still its own. */
    const char *target = (const char *[]){"a", "b", "../x/a", "../y/c", "../z", "x"}[below(6)];
    switch (below(16)) {
    case 0: SAY(rename(path, other), "%s %s", path, other); break;
    case 1: SAY(renameat2(AT_FDCWD, path, AT_FDCWD, other, RENAME_NOREPLACE), "%s %s", path, other); break;
    case 2: SAY(link(path, other), "%s %s", path, other); break;
    case 3: SAY(linkat(AT_FDCWD, path, AT_FDCWD, other, AT_SYMLINK_FOLLOW), "%s %s", path, other); break;
    case 4: SAY(symlink(target, path), "%s %s", target, path); break;
    case 5: case 6: SAY(remove(path), "%s", path); break;
    case 7: path = any_folder(), SAY(mkdir(path, 0755), "%s", path); break;
    case 8: SAY(mkdir(path, mode), "%s %o", path, mode); break;
    case 9: SAY(truncate(path, length), "%s %d", path, length); break;
    case 10: SAY(chmod(path, mode), "%s %o", path, mode); break;
    case 11: SAY(utimensat(AT_FDCWD, path, times, ONE_OF(0, AT_SYMLINK_NOFOLLOW)), "%s", path); break;
    case 12: SAY(setxattr(path, "user.label", bytes, below(9), 0), "%s", path); break;
    case 13: SAY(removexattr(path, "user.label"), "%s", path); break;
    case 14: SAY(system(text("exec 2>&-; f=%s; echo %u >> $f; cp $f %s", path, dice, other)), "%s %s", path, other); break;
    default: path = any_folder(), SAY(system(text("rm -rf %s 2>&-", below(3) ? other : path)), "%s %s", path, other);
    }
}

static void call_to_open(int slot, const char *path) {
    int *held = &area->fds[slot], flags = any_flags(), mode = ONE_OF(0755, 0700, 0755, 0555), from = below(SLOTS);
    int other = area->fds[from] ?: -1;
    switch (below(16)) {
    case 0: SAY(keep(held, dup(other)), "%d from %d", slot, from); break;
    case 1: SAY(*held ? dup2(other, *held) < 0 : 0, "dup2 %d from %d", slot, from); break;
    case 2: path = any_folder(), SAY(keep(held, open(path, O_TMPFILE | O_RDWR, mode)), "%d draft in %s", slot, path); break;
    case 3: path = any_folder(), SAY(keep(held, open(path, O_DIRECTORY)), "%d folder %s", slot, path); break;
    case 4: SAY(keep(held, openat(other, "a", flags, mode)), "%d in %d, %o", slot, from, flags); break;
    case 5: SAY(keep(held, open(text("/proc/self/fd/%d", other), flags & ~O_CREAT)), "%d as %d, %o", slot, from, flags); break;
    case 7: if (area == &own) is_in_a_folder |= SAY(fchdir(other), "%d", from) == 0; break;
    case 9: if (area == &own && is_in_a_folder) SAY(keep(held, open("b", flags, mode)), "%d b %o", slot, flags); break;
    case 8: SAY(umask(ONE_OF(022, 022, 077, 027)), ""); break;
    case 6:
        if (area->stream) fclose(area->stream);
        SAY((area->stream = fopen(path, (const char *[]){"w", "a", "r+"}[below(3)])) != NULL, "fopen %s", path);
        break;
    default: SAY(keep(held, open(path, flags, mode)), "%d %s %o", slot, path, flags);
    }
}

static void call_by_descriptor(int slot, const char *path) {
    int fd = area->fds[slot] ?: -1, from = below(SLOTS), other = area->fds[from] ?: -1, length = any_length();
    int how, ends[2];
    off_t at = any_length(), source = below(300);
    struct iovec parts[] = {{bytes, length}, {bytes + 1, below(2) ? length : 3}};
    struct timespec times[2] = {{below(1000), 0}, {below(1000), 0}};
    for (int index = 0; index < length + 4; index++) bytes[index] = dice + index * (index >> 9 | 1);
    /* A deleted file comes back on the journal's file system, where these may not work. */
    struct stat status[2] = {{.st_nlink = 1}, {.st_nlink = 1}};
    fstat(fd, &status[0]), fstat(other, &status[1]);
    int is_astray = getenv("APART") && !(status[0].st_nlink && status[1].st_nlink), kind = below(26);
    if (is_astray && (kind == 11 || kind == 13 || kind == 14 || kind == 19 || kind == 20)) return;
    note("%s: with %d, %d, %d bytes at %ld\n", speaker, slot, from, length, at);
    switch (kind) {
    case 0: case 1: SAY(write(fd, bytes, length), ""); break;
    case 2: case 3: SAY(pwrite(fd, bytes, length, at), ""); break;
    case 4: SAY(writev(fd, parts, 2), ""); break;
    case 5: how = ONE_OF(0, RWF_APPEND, RWF_DSYNC), SAY(pwritev2(fd, parts, 2, ONE_OF(-1, at), how), "%x", how); break;
    case 6: SAY(hash(bytes, read(fd, bytes, length)), "read"); break;
    case 7:
        how = ONE_OF(SEEK_SET, SEEK_END), at = below(2) ? at : 0;
        if (!S_ISDIR(status->st_mode)) SAY(lseek(fd, at, how), "%d", how);
        break;
    case 8: case 9: SAY(ftruncate(fd, at), ""); break;
    case 10: if (!is_same(status, status + 1)) SAY(sendfile(fd, other, below(2) ? &source : NULL, length), ""); break;
    case 11: SAY(copy_file_range(other, below(2) ? &source : NULL, fd, below(2) ? &at : NULL, length, 0), ""); break;
    case 12:
        MUST(pipe(ends) == 0 && write(ends[1], bytes, 1 + length % 4000) > 0);
        SAY(splice(ends[0], NULL, fd, below(2) ? &at : NULL, 4000, 0), ""), close(ends[0]), close(ends[1]);
        break;
    case 13:
        how = ONE_OF(0, FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, FALLOC_FL_ZERO_RANGE);
        SAY(fallocate(fd, how, at, length), "%x", how);
        break;
    case 14:
        how = ONE_OF(FALLOC_FL_COLLAPSE_RANGE, FALLOC_FL_INSERT_RANGE);
        SAY(fallocate(fd, how, at & ~4095, 4096), "%x", how);
        break;
    case 15: how = ONE_OF(0, O_APPEND), SAY(fcntl(fd, F_SETFL, how), "%o", how); break;
    case 16: how = ONE_OF(0755, 0700, 0555), SAY(fchmod(fd, how), "%o", how); break;
    case 17: SAY(futimens(fd, times), ""); break;
    case 18: SAY(fsetxattr(fd, "user.label", bytes, below(9), 0), ""); break;
    case 19: SAY(linkat(AT_FDCWD, text("/proc/self/fd/%d", fd), AT_FDCWD, path, AT_SYMLINK_FOLLOW), "%s", path); break;
    case 20: SAY(below(2) ? renameat(fd, "a", other, "b") : unlinkat(fd, "c", 0), "renameat or unlinkat"); break;
    case 21: how = ONE_OF(LOCK_EX, LOCK_SH, LOCK_UN), SAY(flock(fd, how | LOCK_NB), "%d", how); break;
    case 23: case 24:
        how = ONE_OF(F_SETLK, F_OFD_SETLK);
        struct flock lock = {.l_type = ONE_OF(F_RDLCK, F_WRLCK, F_UNLCK), .l_start = below(9), .l_len = below(9)};
        SAY(fcntl(fd, how, &lock), "%d, %d of %ld from %ld", how, lock.l_type, lock.l_len, lock.l_start);
        break;
    case 22: if (area->stream) SAY(below(4) ? (long)fwrite(bytes, 1, length % 9000, area->stream) : fflush(area->stream), ""); break;
    default: hold(&area->fds[slot], 0), SAY(0, "close");
    }
}

static void call_by_mapping(int slot, const char *path) {
    struct stat status;
    if (own.map && below(6) == 0) {
        char *moved = mmap(NULL, MAPPED_BYTES, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        MUST((own.map = mremap(own.map, MAPPED_BYTES, MAPPED_BYTES, MREMAP_MAYMOVE | MREMAP_FIXED, moved)) == moved);
        return;
    }
    if (own.map && below(5)) {
        MUST(fstat(own.map_fd, &status) == 0);
        int end = status.st_size < MAPPED_BYTES ? status.st_size : MAPPED_BYTES, at = below(end + 1);
        SAY(hash(own.map, end), "mapped");
        if (own.is_private) return;
        MUST(mprotect(own.map, MAPPED_BYTES, PROT_READ | PROT_WRITE) == 0);
        memset(own.map + at, dice, below(end - at + 1));
        if (below(3) == 0) MUST(mprotect(own.map, MAPPED_BYTES, PROT_READ) == 0);
        return;
    }
    int fd = open(own.fds[slot] && below(2) ? text("/proc/self/fd/%d", own.fds[slot]) : path, O_RDWR);
    if (SAY(fd < 0 ? -1 : 0, "to map %d or %s", slot, path) < 0) return;
    int how = (own.map ? MAP_FIXED : 0) | ((own.is_private = below(4) == 0) ? MAP_PRIVATE : MAP_SHARED);
    MUST((own.map = mmap(own.map, MAPPED_BYTES, PROT_READ | PROT_WRITE, how, fd, 0)) != MAP_FAILED);
    hold(&own.map_fd, open(text("/proc/self/fd/%d", fd), O_PATH)), close(fd);
}

static void flush(void) {
    fflush(diary);
    if (area->stream) fflush(area->stream);
}

static void any_call(void) {
    char path[256], other[256];
    strcpy(path, any_path()), strcpy(other, any_path());
    int kind = below(40), slot = below(SLOTS), status;
    if (kind < 11) return call_by_name(path, other);
    if (kind < 19) return call_to_open(slot, path);
    if (kind < 22 && area == &own) return call_by_mapping(slot, path);
    if (kind < 39) return call_by_descriptor(slot, path);
    flush();
    if (fork() == 0) any_call(), any_call(), any_call(), flush(), _exit(0);
    MUST(wait(&status) > 0 && status == 0);
}

static void look_at(const char *path) {
    struct stat status;
    char seen[512];
    int result = lstat(path, &status), fd = open(path, O_RDONLY | O_NOFOLLOW);
    if (result < 0) return;
    note("%s: %s is %s", speaker, path, describe(result, &status));
    note(", label %ld", hash(seen, lgetxattr(path, "user.label", seen, sizeof seen)));
    if (S_ISREG(status.st_mode)) note(", bytes %ld", hash(bytes, read(fd, bytes, sizeof bytes)));
    if (S_ISLNK(status.st_mode)) note(", to %.*s", (int)readlink(path, seen, sizeof seen), seen);
    note("\n"), close(fd);
}

static void look_in(const char *folder) {
    struct dirent **names;
    int count = scandir(folder, &names, NULL, alphasort);
    for (int index = 0; index < count; free(names[index++]))
        if (names[index]->d_name[0] != '.') look_at(text("%s/%s", folder, names[index]->d_name));
    if (count >= 0) free(names);
    look_at(folder);
}

static void look_through(int slot, int fd) {
    struct stat status, other;
    note("%s: %d is %s", speaker, slot, describe(fstat(fd, &status), &status));
    note(", flags %o %d", fcntl(fd, F_GETFL) & (O_ACCMODE | O_APPEND | O_DSYNC | O_PATH), fcntl(fd, F_GETFD));
    if (S_ISREG(status.st_mode)) {
        note(", at %ld, bytes %ld", lseek(fd, 0, SEEK_CUR), hash(bytes, pread(fd, bytes, sizeof bytes, 0)));
        for (int index = 0; index < slot; index++)
            if (area->fds[index] && fstat(area->fds[index], &other) == 0 && is_same(&other, &status))
                note(", as %d", index);
    }
    note("\n");
}

/* So that a fault is seen while its cause is still near. */
static void look_around(void) {
    char folder[256];
    for (char name = 'x'; name <= 'z'; name++) look_in(strcpy(folder, text("%s/%c", area->top, name)));
    for (int slot = 0; slot < SLOTS; slot++)
        if (area->fds[slot]) look_through(slot, area->fds[slot]);
}
