/* Runs on stacks of its own making, and leaves a signal handler by a jump. */
#include "habit.h"

#include <setjmp.h>
#include <sys/time.h>
#include <ucontext.h>

static ucontext_t scheduler, tasks[2];
static sigjmp_buf escape;
static volatile long turns;

static void count(int parity) {
    for (long own = 0;; own++) {
        CHECK(turns++ == 2 * own + parity);
        usleep(200);
        CHECK(swapcontext(&tasks[parity], &scheduler) == 0);
    }
}

static void jump(int signal) { siglongjmp(escape, 1); }

int main(void) {
    int fd = fileno(tmpfile());
    for (int task = 0; task < 2; task++) {
        getcontext(&tasks[task]);
        tasks[task].uc_stack = (stack_t){.ss_sp = malloc(64 << 10), .ss_size = 64 << 10};
        makecontext(&tasks[task], (void (*)(void))count, 1, task);
    }
    handle(SIGALRM, jump, 0);
    THROUGH_THE_FAULTS {
        for (int task = 0; task < 2; task++) CHECK(swapcontext(&scheduler, &tasks[task]) == 0);
        if (sigsetjmp(escape, 1) == 0) {
            CHECK(setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 500}, NULL) == 0);
            for (;;) CHECK(pwrite(fd, "again", 5, 0) == 5);
        }
    }
    return passed();
}
