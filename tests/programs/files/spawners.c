/* The other ways to start a child: posix_spawn with files to open, vfork, forkpty, fexecve, and a grandchild that
 * outlives its parent. */
#include "habit.h"

#include <pty.h>
#include <spawn.h>
#include <sys/wait.h>

static void await(pid_t child) {
    int status;
    MUST(waitpid(child, &status, 0) == child && status == 0);
}

static void spawn(const char *log, char *word) {
    pid_t child;
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addopen(&actions, 1, text("spawned.%d", rank), O_WRONLY | O_CREAT | O_TRUNC, 0644);
    posix_spawn_file_actions_addopen(&actions, 2, log, O_WRONLY | O_CREAT | O_APPEND, 0644);
    posix_spawn_file_actions_addclosefrom_np(&actions, 3);
    char *arguments[] = {"sh", "-c", "echo $0; echo $0 >&2", word, NULL};
    MUST(posix_spawnp(&child, "sh", &actions, NULL, arguments, environ) == 0);
    posix_spawn_file_actions_destroy(&actions);
    await(child);
    witness_file(text("spawned.%d", rank));
}

static void append(const char *log, const char *word) {
    int fd = open(log, O_WRONLY | O_APPEND);
    put(fd, word);
    close(fd);
}

static void step(int number) {
    char *word = (char *)text("%d", number), byte;
    const char *log = text("log.%d", rank);
    int ends[2];
    pid_t child;
    switch (number % 5) {
    case 0:
        spawn(log, word);
        break;
    case 1:
        if ((child = vfork()) == 0) execlp("sh", "sh", "-c", "echo $0 >> $1", word, log, NULL), _exit(1);
        await(child);
        break;
    case 2:
        if ((child = forkpty(&ends[0], NULL, NULL, NULL)) == 0) append(log, word), _exit(0);
        await(child);
        close(ends[0]);
        break;
    case 3:
        if ((child = fork()) == 0) {
            char *arguments[] = {"sh", "-c", "echo $0 >> $1", word, (char *)log, NULL}, *nothing[] = {NULL};
            fexecve(open("/bin/sh", O_RDONLY), arguments, nothing), _exit(1);
        }
        await(child);
        break;
    case 4:
        MUST(pipe(ends) == 0);
        if ((child = fork()) == 0) {
            if (fork() == 0) usleep(3000), append(log, word);
            _exit(0);
        }
        close(ends[1]);
        await(child);
        MUST(read(ends[0], &byte, 1) == 0);
        close(ends[0]);
    }
    witness_file(log);
    pace();
}
