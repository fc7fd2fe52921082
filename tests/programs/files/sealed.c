/* Results that not even their owner may read between steps. */
#include "habit.h"

static void step(int number) {
    if (number > 0) MUST(chmod(text("sealed.%d", rank), 0600) == 0);
    int fd = open(text("sealed.%d", rank), O_WRONLY | O_CREAT | O_APPEND, 0600);
    put(fd, text("%d\n", number));
    close(fd);
    witness_file(text("sealed.%d", rank));
    if (number < 199) MUST(chmod(text("sealed.%d", rank), 0) == 0);
    pace();
}
