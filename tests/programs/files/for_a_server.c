/* Step N waits for the cue N. It notes in "seen" what the input "in" holds, and step 1 makes as many files as $FILES says. */
#include "habit.h"
#include <signal.h>
#include <sys/wait.h>

static void step(int number) {
    char line[16] = "";
    if (number > 0) await_cue(text("%d", number));
    /* Longer than the tick of a disk's clock. */
    usleep(50000);
    int in = open("in", O_RDONLY), seen = open("seen", O_WRONLY | O_CREAT | O_APPEND, 0644);
    MUST(read(in, line, sizeof line - 1) > 0);
    put(seen, line), close(in), close(seen);
    if (number != 1) return;
    MUST(mkdir("out", 0755) == 0);
    /* It dies without closing them. */
    if (fork() == 0) {
        for (int file = 0; file < atoi(getenv("FILES")); file++) put(creat(text("out/%d", file), 0644), "result");
        raise(SIGKILL);
    }
    MUST(wait(NULL) > 0 && rename("out/0", "out/first") == 0);
}
