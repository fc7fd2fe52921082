/* Two edge-triggered watches on pipes that stay readable: one event has been taken, and the other has not. */
#include "habit.h"

#include <sys/epoll.h>

static int watch_a_readable_pipe(void) {
    int ends[2], epoll = epoll_create1(0);
    CHECK(pipe(ends) == 0 && epoll_ctl(epoll, EPOLL_CTL_ADD, ends[0], &(struct epoll_event){EPOLLIN | EPOLLET}) == 0);
    CHECK(write(ends[1], "x", 1) == 1);
    return epoll;
}

int main(void) {
    struct epoll_event event;
    int taken = watch_a_readable_pipe(), waiting = watch_a_readable_pipe();
    CHECK(epoll_wait(taken, &event, 1, 0) == 1);
    await_cue("end");
    CHECK(epoll_wait(taken, &event, 1, 0) == 0);
    CHECK(epoll_wait(waiting, &event, 1, 0) == 1 && epoll_wait(waiting, &event, 1, 0) == 0);
    return passed();
}
