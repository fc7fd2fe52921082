/* One child after another, so that cuts are asked for in the middle of a fork. Each child uses what the keeper
 * may have been using at that moment: our list of descriptors, the journal and the table of timers. */
#include "habit.h"

#include <fcntl.h>
#include <sys/wait.h>

static pthread_mutex_t robust;

static void live_briefly(int fd) {
    timer_t timer;
    for (int number = 1000; number < 1010; number++) close(number);
    closefrom(fd + 1);
    CHECK(pwrite(fd, "child", 5, 0) == 5);
    CHECK(timer_create(CLOCK_MONOTONIC, NULL, &timer) == 0);
    /* The C library must know the child's own id, and that it holds none of its parent's locks. */
    CHECK(pthread_kill(pthread_self(), 0) == 0 && gettid() == getpid());
    CHECK(pthread_mutex_unlock(&robust) == EPERM);
    _exit(3);
}

static void *set_timers(void *unused) {
    timer_t timer;
    CHECK(timer_create(CLOCK_MONOTONIC, NULL, &timer) == 0);
    THROUGH_THE_FAULTS for (int round = 0; round < 1000; round++) {
        CHECK(timer_settime(timer, 0, &(struct itimerspec){0}, NULL) == 0);
    }
    return unused;
}

int main(void) {
    pthread_mutexattr_t kind;
    pthread_mutexattr_init(&kind);
    pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
    CHECK(pthread_mutex_init(&robust, &kind) == 0 && pthread_mutex_lock(&robust) == 0);
    int status, fd = fileno(tmpfile());
    pthread_t other = start(set_timers, NULL);
    THROUGH_THE_FAULTS {
        pid_t child = fork();
        if (child == 0) live_briefly(fd);
        CHECK(waitpid(child, &status, 0) == child && WIFEXITED(status) && WEXITSTATUS(status) == 3);
        usleep(rand() % 500);
    }
    join(other);
    return passed();
}
