/* Appends, overwrites and replaces files under a umask that leaves their owner nothing. */
#include "habit.h"

static void step(int number) {
    static int log, counter;
    if (number == 0) umask(0777);
    if (number == 0) MUST((log = creat(text("log.%d", rank), 0644)) > 0 && fchmod(log, 0644) == 0);
    if (number == 0) MUST((counter = open(text("count.%d", rank), O_RDWR | O_CREAT, 0644)) > 0 && fchmod(counter, 0644) == 0);
    put(log, text("%d\n", number)), bump(counter, 0);
    int fd = creat(text("new.%d", rank), 0644);
    put(fd, text("%lx\n", digest));
    MUST(fchmod(fd, 0444) == 0 && close(fd) == 0 && rename(text("new.%d", rank), text("restart.%d", rank)) == 0);
    pace();
}
