/* Starts the static converter, and beside it short children, until the id of one ends in the same byte as its own. */
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
    pid_t converter = fork();
    if (!converter) execl("./unguarded", "unguarded", "dies", NULL);
    /* Until the converter has become one. */
    while (access("../cues/crowd", F_OK)) usleep(1000);
    for (pid_t other = 0; !other || (other - converter) % 256; waitpid(other, NULL, 0)) {
        other = fork();
        if (other) continue;
        if ((getpid() - converter) % 256) _exit(0);
        /* As in a search along PATH. */
        execl("/nowhere/true", "true", NULL);
        execl("/bin/true", "true", NULL);
    }
    fputs("crowded\n", stderr);
    waitpid(converter, NULL, 0);
}
