/* Generates a function, appends a line with it, and wipes it. The argument says where its memory comes from. */
/* build with: -Wl,-z,execstack */
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(int count, char **words);

static void *generate(void *how) {
    /* mov rax, rcx; syscall; ret */
    static volatile unsigned char any[] = {0x48, 0x89, 0xc8, 0x0f, 0x05, 0xc3, 0, 0};
    unsigned char stack[64];
    int is_sealed = !strcmp(how, "sealed"), both = PROT_READ | PROT_WRITE;
    unsigned char *page = stack, *code = stack;
    if (is_sealed || !strcmp(how, "writable"))
        page = code = mmap(0, 4096, is_sealed ? both : both | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (!strcmp(how, "aliased")) {
        int file = memfd_create("code", 0);
        if (ftruncate(file, 4096)) return 0;
        page = mmap(0, 4096, both, MAP_SHARED, file, 0), code = mmap(0, 4096, PROT_READ | PROT_EXEC, MAP_SHARED, file, 0);
    }
    if (!strcmp(how, "patched") || !strcmp(how, "libc")) {
        page = code = !strcmp(how, "libc") ? (unsigned char *)strfry : (unsigned char *)main;
        mprotect((void *)((long)page & -4096), 4096, both | PROT_EXEC);
    }
    for (unsigned at = 0; at < sizeof any; at++) page[at] = any[at];
    if (is_sealed) mprotect(page, 4096, PROT_READ | PROT_EXEC);
    long (*call)(long, long, long, long) = (long (*)(long, long, long, long))code;
    call(call((long)"unseen", O_WRONLY | O_CREAT | O_APPEND, 0644, SYS_open), (long)"1\n", 2, SYS_write);
    memset(page, 0, sizeof any);
    return 0;
}

int main(int count, char **words) {
    pthread_t thread;
    if (strcmp(words[count - 1], "thread")) return generate(words[count - 1]) != 0;
    return pthread_create(&thread, 0, generate, "stack") || pthread_join(thread, 0);
}
