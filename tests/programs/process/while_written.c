/* At its cues, which come while its images are being written, it gives up what those still refer to. */
#define _GNU_SOURCE
#include "cues.h"
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#define STATE_BYTES (200 << 20)

static char *volatile state;
static int questions[2], answers[2];

static void *work_briefly(void *unused) {
    pthread_t next;
    char byte;
    pthread_detach(pthread_self()), usleep(5000);
    if (read(questions[0], &byte, 1) == 1 && write(answers[1], "", 1) != 1) abort();
    while (pthread_create(&next, 0, work_briefly, 0)) {}
    return unused;
}

/* It has a group of its own, and no thread that lasts. */
static pid_t start_helper(void) {
    pthread_t first;
    if (pipe2(questions, O_NONBLOCK) || pipe(answers)) abort();
    pid_t helper = fork();
    if (helper) return setpgid(helper, helper), helper;
    pthread_create(&first, 0, work_briefly, 0);
    pthread_exit(0);
}

/* As `cp` and `dlopen` would. The function returns `answer`. */
static void *load_plug_in(unsigned char answer) {
    unsigned char code[] = {0xb8, answer, 0, 0, 0, 0xc3};
    int file = open("plug-in", O_RDWR | O_CREAT | O_TRUNC, 0755);
    if (write(file, code, sizeof code) != sizeof code) abort();
    void *function = mmap(0, 4096, PROT_READ | PROT_EXEC, MAP_PRIVATE, file, 0);
    return close(file), function;
}

static int lock(const char *name) {
    int file = open(name, O_RDWR | O_CREAT, 0644);
    return (!lseek(file, 0, SEEK_END) && ftruncate(file, 8192)) || flock(file, LOCK_EX | LOCK_NB) ? -1 : file;
}

int main(int argc, char **argv) {
    const char *names[] = {"private", "shared"};
    char *tables[2];
    int files[2], status;
    MPI_Init(&argc, &argv);
    setvbuf(stdout, 0, _IOLBF, 0);
    state = memset(malloc(STATE_BYTES), 1, STATE_BYTES);
    pid_t helper = start_helper();
    for (int i = 0; i < 2; i++) {
        tables[i] = mmap(0, 8192, PROT_READ | PROT_WRITE, i ? MAP_SHARED : MAP_PRIVATE, files[i] = lock(names[i]), 0);
        tables[i][4096] = 7 + i;
    }
    puts("ready");

    await_cue("let go");
    for (int i = 0; i < 2; i++) {
        printf("table %d\n", tables[i][4096]), munmap(tables[i], 8192), close(files[i]);
        printf("locked again: %d\n", (files[i] = lock(names[i])) >= 0), close(files[i]);
    }
    /* It answers only once it has done its part of the cut. */
    if (write(questions[1], "", 1) != 1 || read(answers[0], &status, 1) != 1) abort();
    kill(-helper, SIGKILL), waitpid(helper, &status, 0);
    printf("the helper has gone with %d\n", status);

    await_cue("load");
    void *plug_in = load_plug_in(3);
    puts("loaded");

    await_cue("replace");
    int first = ((int (*)(void))plug_in)();
    munmap(plug_in, 4096), plug_in = load_plug_in(4);
    puts("replaced");

    await_cue("end");
    printf("%d %d\n", first, ((int (*)(void))plug_in)());
    return MPI_Finalize();
}
