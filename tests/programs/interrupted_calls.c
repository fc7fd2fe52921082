/* Waits in the call that its argument names, with a handler for SIGTERM that lacks SA_RESTART.
 * build with: -pthread */
#include "cues.h"

#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static int ends[2];
static sem_t posted;

static void handle(int number) {
    if (write(1, "handled\n", 8) != 8) _exit(number);
}

static void *release(void *unused) {
    while (!cued("hurry")) usleep(1000);
    sem_post(&posted), close(ends[1]);
    return unused;
}

int main(int argc, char **argv) {
    struct sigaction action = {.sa_handler = handle};
    pthread_t thread;
    char byte;
    if (pipe(ends) || sem_init(&posted, 0, 0) || sigaction(SIGTERM, &action, NULL)) return 1;
    if (sigaction(SIGTERM, NULL, &action) || action.sa_flags & SA_RESTART) return 1;
    pthread_create(&thread, NULL, release, NULL);
    puts("ready");
    puts((strcmp(argv[1], "read") ? sem_wait(&posted) : read(ends[0], &byte, 1)) ? "interrupted" : "done");
    return pthread_join(thread, NULL);
}
