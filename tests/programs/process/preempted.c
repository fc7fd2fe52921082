/* B1450. Handlers switch between coroutines and jump out of their calls, and each checks on which stack it runs.
 * build with: -D_FORTIFY_SOURCE=2 */
#include "habit.h"

#include <setjmp.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <ucontext.h>

enum { BYTES = 64 << 10, AUTODISARM = 1U << 31 };

static char stacks[3][BYTES], signal_stack[BYTES];
static ucontext_t scheduler, tasks[3], *volatile running;
static sigjmp_buf escape;
static volatile int flags_within, was_on_signal_stack;

static void ring(void) { CHECK(setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 300}, NULL) == 0); }

static void preempt(int signal) {
    if (running == &tasks[2]) siglongjmp(escape, 1);
    CHECK(swapcontext(running, &scheduler) == 0);
    ring();
}

static void nap(int task) {
    sigset_t alarm = only(SIGALRM);
    ring(), sigprocmask(SIG_UNBLOCK, &alarm, NULL);
    for (long result;;) {
        struct timespec time = from_ns(MS / 10);
        if (task == 0) result = nanosleep(&time, NULL) ? -errno : 0;
        else __asm__ volatile("syscall" : "=a"(result) : "a"(SYS_nanosleep), "D"(&time), "S"(0) : "rcx", "r11", "memory");
        CHECK(result == 0 || result == -EINTR);
    }
}

static void jump_out(void) {
    sigset_t alarm = only(SIGALRM);
    for (;;) {
        if (sigsetjmp(escape, 1) == 0) ring(), sigprocmask(SIG_UNBLOCK, &alarm, NULL), sleep(1000);
        CHECK(swapcontext(running, &scheduler) == 0);
    }
}

static void look(int signal) {
    stack_t now;
    CHECK(sigaltstack(NULL, &now) == 0);
    flags_within = now.ss_flags, was_on_signal_stack = (size_t)((char *)&now - signal_stack) < BYTES;
    if (now.ss_flags == SS_ONSTACK) CHECK(sigaltstack(&now, NULL) == -1 && errno == EPERM);
    usleep(300);
}

static void expect(int stack_flags, int action_flags, int is_on_it, int flags) {
    stack_t asked = {.ss_sp = signal_stack, .ss_flags = stack_flags, .ss_size = BYTES}, now;
    CHECK(sigaltstack(&asked, NULL) == 0);
    for (int signal = SIGUSR1; signal <= SIGUSR2; signal += SIGUSR2 - SIGUSR1) {
        struct sigaction action;
        handle(signal, look, action_flags), raise(signal);
        CHECK(was_on_signal_stack == is_on_it && flags_within == flags);
        CHECK(sigaction(signal, NULL, &action) == 0 && (action.sa_flags & SA_ONSTACK) == action_flags);
        CHECK(sigaltstack(NULL, &now) == 0 && now.ss_flags == stack_flags);
        CHECK(now.ss_sp == (stack_flags == SS_DISABLE ? NULL : signal_stack));
    }
}

int main(void) {
    block(SIGALRM), handle(SIGALRM, preempt, 0);
    CHECK(sigaltstack(&(stack_t){.ss_sp = signal_stack, .ss_size = 100}, NULL) == -1 && errno == ENOMEM);
    for (int task = 0; task < 3; task++) {
        getcontext(&tasks[task]);
        tasks[task].uc_stack = (stack_t){.ss_sp = stacks[task], .ss_size = BYTES};
        makecontext(&tasks[task], task == 2 ? jump_out : (void (*)(void))nap, 1, task);
    }
    THROUGH_THE_FAULTS {
        expect(0, SA_ONSTACK, 1, SS_ONSTACK), expect(0, 0, 0, 0);
        expect(AUTODISARM, SA_ONSTACK, 1, SS_DISABLE), expect(SS_DISABLE, SA_ONSTACK, 0, SS_DISABLE);
        for (int task = 0; task < 3; task++) CHECK(swapcontext(&scheduler, running = &tasks[task]) == 0);
    }
    return passed();
}
