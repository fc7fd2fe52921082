/* Programs that the rank starts, and that change files too. */
#include "habit.h"

#include <sys/wait.h>

static void step(int number) {
    switch (number % 4) {
    case 0:
        MUST(system(text("echo %d >> log.%d && cp log.%d a.%d && mv a.%d b.%d", number, rank, rank, rank, rank, rank)) == 0);
        witness_file(text("b.%d", rank));
        break;
    case 1: {
        char answer[32];
        FILE *child = popen(text("sed -i '$s/$/+/' log.%d && wc -c < log.%d && rm b.%d", rank, rank, rank), "r");
        witness(answer, fread(answer, 1, sizeof answer, child));
        MUST(pclose(child) == 0);
        break;
    }
    case 2: {
        int status, fd = open(text("forked.%d", rank), O_RDWR | O_CREAT, 0644);
        pid_t child = fork();
        if (child == 0) closefrom(fd + 1), bump(fd, 0), _exit(3);
        MUST(waitpid(child, &status, 0) == child && WEXITSTATUS(status) == 3);
        bump(fd, 0);
        close(fd);
        break;
    }
    case 3:
        MUST(system(text("env -i /bin/sh -c 'echo %d >> bare.%d'", number, rank)) == 0);
    }
    pace();
}
