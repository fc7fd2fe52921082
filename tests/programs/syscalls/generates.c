/* Generates a function, and appends a line with it. The argument says what becomes of its memory. A `harmless` one only
 * gives up the core. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(int count, char **words) {
    /* mov rax, rcx; syscall; ret */
    static volatile unsigned char any[] = {0x48, 0x89, 0xc8, 0x0f, 0x05, 0xc3, 0, 0};
    static volatile unsigned char yield[] = {0xb8, SYS_sched_yield, 0, 0, 0, 0x0f, 0x05, 0xc3};
    const char *how = words[count - 1];
    int is_sealed = !strcmp(how, "sealed"), both = PROT_READ | PROT_WRITE;
    unsigned char *page = mmap(0, 4096, is_sealed ? both : both | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), *code = page;
    if (!strcmp(how, "aliased")) {
        int file = memfd_create("code", 0);
        if (ftruncate(file, 4096)) return 1;
        page = mmap(0, 4096, both, MAP_SHARED, file, 0), code = mmap(0, 4096, PROT_READ | PROT_EXEC, MAP_SHARED, file, 0);
    }
    for (unsigned at = 0; at < sizeof any; at++) page[at] = strcmp(how, "harmless") ? any[at] : yield[at];
    if (is_sealed) mprotect(page, 4096, PROT_READ | PROT_EXEC);
    long (*call)(long, long, long, long) = (long (*)(long, long, long, long))code;
    call(call((long)"unseen", O_WRONLY | O_CREAT | O_APPEND, 0644, SYS_open), (long)"1\n", 2, SYS_write);
    if (!strcmp(how, "unmapped")) munmap(page, 4096);
    if (!strcmp(how, "replaced")) execlp("true", "true", NULL);
    while (!strcmp(how, "lasting")) pause();
    return 0;
}
