/* Leads a session of its own, reaps orphans, uses membarrier, and gives a socket a name for a moment. */
#include "habit.h"

#include <linux/membarrier.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>

static volatile int heard;

static void hear(int signal) { heard = 1; }

int main(void) {
    char folder[] = "sockets.XXXXXX";
    struct sockaddr_un name = {AF_UNIX};
    int reaps, laps = 0;
    CHECK(mkdtemp(folder) && (getpgrp() == getpid() || setsid() == getpid()));
    const pid_t session = getsid(0);
    CHECK(!prctl(PR_SET_CHILD_SUBREAPER, 1) && !syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0));
    handle(SIGHUP, hear, 0);
    THROUGH_THE_FAULTS {
        CHECK(getpgrp() == getpid() && getpgid(0) == getpid() && getsid(0) == session);
        CHECK(!(heard = 0) && !kill(-getpid(), SIGHUP) && heard);
        CHECK(!prctl(PR_GET_CHILD_SUBREAPER, &reaps) && reaps);
        CHECK(!syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0));
        int fd = socket(AF_UNIX, SOCK_DGRAM, 0);
        sprintf(name.sun_path, "%s/%d", folder, laps++);
        CHECK(!bind(fd, (struct sockaddr *)&name, sizeof name) && !close(fd));
        fd = socket(AF_UNIX, SOCK_DGRAM, 0);
        CHECK(bind(fd, (struct sockaddr *)&name, sizeof name) && errno == EADDRINUSE && !close(fd));
        pace();
    }
    while (laps--) CHECK(sprintf(name.sun_path, "%s/%d", folder, laps) && !unlink(name.sun_path));
    CHECK(!rmdir(folder));
    return passed();
}
