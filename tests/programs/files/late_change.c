/* After the cue "change", rank 0 appends to model.log, removes out.nc, empties list.txt, and then fills the last two.
 * argv[1] says who appends: the rank, a "thread", a "handler" on a small stack, a "forked" child or a "shell". A child of
 * posix_spawn does the emptying. With "nobody", there is no append, and out.nc only grows. */
#include "cues.h"

#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

static void put(const char *name, const char *line) {
    int file = open(name, O_WRONLY | O_CREAT | O_APPEND, 0644);
    if (write(file, line, strlen(line)) < 0 || close(file)) abort();
}

static void *append(void *unused) {
    put("model.log", "step 2\n");
    return unused;
}

static void on_signal(int unused) { append(NULL); }

/* There is memory below the stack, so that only what is declared of it is small. */
static void append_in_handler(void) {
    static char memory[1 << 20];
    const stack_t stack = {.ss_sp = memory + sizeof memory / 2, .ss_size = 12 << 10};
    const struct sigaction action = {.sa_handler = on_signal, .sa_flags = SA_ONSTACK};
    if (sigaltstack(&stack, NULL) || sigaction(SIGUSR1, &action, NULL) || raise(SIGUSR1)) abort();
}

static void change(const char *who) {
    pthread_t thread;
    pid_t child;
    if (!strcmp(who, "nobody")) {
        if (pwrite(open("out.nc", O_WRONLY), "result\n", 7, 4) < 0) abort();
        return;
    }
    if (!strcmp(who, "thread")) pthread_create(&thread, NULL, append, NULL), pthread_join(thread, NULL);
    else if (!strcmp(who, "handler")) append_in_handler();
    else if (!strcmp(who, "shell")) system("echo step 2 >> model.log") ? abort() : (void)0;
    else if (strcmp(who, "forked")) append(NULL);
    else if (!fork()) append(NULL), _exit(0);
    else wait(NULL);

    if (unlink("out.nc")) abort();
    put("out.nc", "result\n");

    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addopen(&actions, 1, "list.txt", O_WRONLY | O_TRUNC, 0);
    if (posix_spawnp(&child, "echo", &actions, NULL, (char *[]){"echo", "new", NULL}, (char *[]){NULL})) abort();
    wait(NULL);
}

int main(int count, char **words) {
    int rank;
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) {
        put("model.log", "step 1\n"), put("out.nc", "old\n"), put("list.txt", "old\n");
        puts("ready"), fflush(stdout);
        await_cue("change");
        change(words[1]);
    }
    await_cue("end");
    return MPI_Finalize();
}
