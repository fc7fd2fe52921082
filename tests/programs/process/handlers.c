/* Signal handlers of every sort, with cuts falling inside them. */
#include "habit.h"
#include <execinfo.h>
#include <setjmp.h>
#include <sys/auxv.h>
#include <sys/mman.h>

static volatile int ticks, once;
static char *small_stack;
static size_t small_stack_bytes;
static sigjmp_buf escape;

static void on_small_stack(int signal) {
    char here;
    CHECK((size_t)(&here - small_stack) < small_stack_bytes);
    for (volatile int spin = 0; spin < 100000; spin++) {}
    ticks++;
}

static void sleeps_and_traces(int signal) {
    void *frames[16];
    CHECK(usleep(3000) == 0);
    CHECK(backtrace(frames, 16) >= 6);
}

static void jumps_away(int signal) { siglongjmp(escape, 1); }

static void runs_once(int signal) { once++; }

int main(void) {
    /* Room for one signal frame and little more, above a page that faults. */
    small_stack_bytes = getauxval(AT_MINSIGSTKSZ) + 2048;
    char *guard = mmap(NULL, 4096 + small_stack_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(!mprotect(small_stack = guard + 4096, small_stack_bytes, PROT_READ | PROT_WRITE));
    CHECK(!sigaltstack(&(stack_t){.ss_sp = small_stack, .ss_size = small_stack_bytes}, NULL));
    handle(SIGUSR1, on_small_stack, SA_ONSTACK);
    handle(SIGUSR2, sleeps_and_traces, 0);
    handle(SIGSEGV, jumps_away, 0);
    handle(SIGHUP, runs_once, SA_RESETHAND);

    THROUGH_THE_FAULTS {
        int before = ticks;
        for (int count = 0; count < 20; count++) raise(SIGUSR1);
        CHECK(ticks == before + 20);
        raise(SIGUSR2);
        if (!sigsetjmp(escape, 1)) CHECK(*(volatile char *)guard && !"a fault");
    }
    struct sigaction action;
    CHECK(!sigaction(SIGUSR1, NULL, &action) && action.sa_handler == on_small_stack);
    CHECK((action.sa_flags & (SA_ONSTACK | SA_SIGINFO)) == SA_ONSTACK);
    CHECK(!kill(getpid(), SIGHUP) && once == 1 && signal(SIGHUP, SIG_IGN) == SIG_DFL);
    return passed();
}
