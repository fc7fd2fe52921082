/* Each rank keeps one history file open for five steps, then closes it and begins the next. It also keeps a log, which
 * it opens only for a moment in each step. */
#include "habit.h"

static void step(int number) {
    static int history;
    mkdir("out", 0755);
    if (number % 5 == 0) {
        MUST((history = open(text("out/history.%d.%d", rank, number / 5), O_RDWR | O_CREAT | O_TRUNC, 0644)) >= 0);
    }
    put(history, text("rank %d, step %d\n", rank, number));
    if (number % 5 == 4) close(history);
    int log = open(text("log.%d", rank), O_WRONLY | O_CREAT | O_APPEND, 0644);
    put(log, text("%d\n", number)), close(log);
    witness_file(text("log.%d", rank));
    pace();
}
