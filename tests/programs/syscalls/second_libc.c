/* Appends through a second copy of the C library, on the main thread and on one that the copy starts. */
#include "../files/habit.h"

#include <dlfcn.h>
#include <pthread.h>

static void *library;

#define ITS(function) ((__typeof__(function) *)dlsym(library, #function))

static void *append(void *path) {
    FILE *file = ITS(fopen)(path, "a");
    MUST(file && ITS(fputs)("line\n", file) >= 0 && !ITS(fclose)(file));
    return NULL;
}

static void step(int number) {
    pthread_t thread;
    if (!library) MUST(library = dlmopen(LM_ID_NEWLM, "libc.so.6", RTLD_NOW));
    append((void *)text("log.%d", rank));
    MUST(!ITS(pthread_create)(&thread, NULL, append, (void *)text("log.%d", rank)) && !ITS(pthread_join)(thread, NULL));
    witness_file(text("log.%d", rank));
    /* For this clock the vDSO makes a system call of its own. */
    MUST(!ITS(clock_gettime)(CLOCK_THREAD_CPUTIME_ID, &(struct timespec){0}));
    pace();
}
