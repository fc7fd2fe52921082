/* Turns into another program by `exec`, which must have the same parent. */
#include "habit.h"

int main(int count, char **arguments) {
    char parent[20];
    snprintf(parent, sizeof parent, "%d", getppid());
    if (count == 1) {
        puts("waiting"), fflush(stdout);
        await_cue("end");
        CHECK(execl(arguments[0], arguments[0], parent, NULL) == 0);
    }
    CHECK(strcmp(parent, arguments[1]) == 0 && kill(getppid(), 0) == 0);
    return passed();
}
