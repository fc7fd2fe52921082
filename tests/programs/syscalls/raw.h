/* System calls that the C library never sees. */
#include <fcntl.h>
#include <sys/syscall.h>

static inline __attribute__((always_inline)) long raw(long number, long a, long b, long c, long d) {
    register long r10 __asm__("r10") = d, r8 __asm__("r8") = 0, r9 __asm__("r9") = 0;
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9) : "rcx", "r11", "memory");
    return number;
}

/* Adds one byte to a file. Returns whether that worked. */
static inline __attribute__((always_inline)) int raw_append(const char *path) {
    long fd = raw(SYS_open, (long)path, O_WRONLY | O_CREAT | O_APPEND, 0644, 0);
    return raw(SYS_write, fd, (long)"x", 1, 0) == 1 && raw(SYS_close, fd, 0, 0, 0) == 0;
}
