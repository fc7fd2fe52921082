/* Threads ask for the program's name, or open it, without a rest, so that a cut finds them anywhere in those calls.
 * With an argument they resolve the link with `realpath`.
 * build with: -pthread */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "cues.h"

enum { THREADS = 8 };
static char name[4096];
static struct stat program;
static atomic_int is_over;
static int resolves;

static void *ask(void *opens) {
    while (!is_over) {
        if (resolves) {
            char found[sizeof name] = "";
            if (!realpath("/proc/self/exe", found) || strcmp(found, name)) printf("resolved %s\n", found);
        } else if (opens) {
            struct stat found = {0};
            int fd = open("/proc/self/exe", O_RDONLY);
            fstat(fd, &found), close(fd);
            if (found.st_size != program.st_size) puts("opened another program");
        } else {
            char found[sizeof name] = "";
            if (readlink("/proc/self/exe", found, sizeof found - 1) < 0 || strcmp(found, name)) printf("named %s\n", found);
        }
    }
    return NULL;
}

int main(int count, char **arguments) {
    MPI_Init(&count, &arguments);
    if (readlink("/proc/self/exe", name, sizeof name - 1) < 0 || stat(name, &program)) return 1;
    resolves = count > 1;
    pthread_t threads[THREADS];
    for (long at = 0; at < THREADS; at++) pthread_create(&threads[at], NULL, ask, (void *)(at % 2));
    puts("asking"), fflush(stdout);
    await_cue("end");
    is_over = 1;
    for (int at = 0; at < THREADS; at++) pthread_join(threads[at], NULL);
    return MPI_Finalize();
}
