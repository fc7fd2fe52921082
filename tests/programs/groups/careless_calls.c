/* Gives memory that is left out to the system call that its argument names, and ignores the result. */
#define _GNU_SOURCE
#include <cutline.h>
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

enum { HALF = 1 << 16 };

int main(int count, char **words) {
    char *kept = mmap(NULL, 2 * HALF, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), *away = kept + HALF;
    int fd = open("field", O_CREAT | O_RDWR, 0644);
    write(fd, kept, 2 * HALF), strcpy(away, "field");
    cutline_leave_out(away, HALF);
    if (!strcmp(words[1], "write")) write(fd, away, HALF);
    if (!strcmp(words[1], "pwrite64")) pwrite(fd, kept, 2 * HALF, 0);
    if (!strcmp(words[1], "writev")) writev(fd, (struct iovec[]){{kept, HALF}, {away, HALF}}, 2);
    if (!strcmp(words[1], "pread64")) pread(fd, kept, 2 * HALF, 0);
    if (!strcmp(words[1], "pipe2")) pipe2((int *)away, 0);
    if (!strcmp(words[1], "unlink")) unlink(away);
    /* A short read and a bad pointer that have nothing to do with it. */
    return pread(fd, kept, HALF, 2 * HALF - 1) != 1 || write(fd, (char *)8, 1) != -1;
}
