/* B1450. A handler jumps out of a coroutine's calls, and the program prints whether its mappings go on growing. */
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <ucontext.h>

static char stack[64 << 10];
static ucontext_t scheduler, task;
static sigjmp_buf escape;

static void leave(int signal) { siglongjmp(escape, signal); }

static int mappings(void) {
    FILE *list = fopen("/proc/self/maps", "r");
    int count = 0;
    for (int byte; (byte = getc(list)) != EOF;) count += byte == '\n';
    fclose(list);
    return count;
}

static void jump(int times) {
    static sigset_t none;
    for (volatile int done = 0; done < times; done++) {
        if (sigsetjmp(escape, 1)) continue;
        raise(SIGUSR1);
        long number = SYS_rt_sigsuspend;
        if (done % 2) sigsuspend(&none);
        else __asm__ volatile("syscall" : "+a"(number) : "D"(&none), "S"(8) : "rcx", "r11", "memory");
    }
}

static void work(void) {
    jump(1200);
    int before = mappings();
    jump(1000);
    puts(mappings() - before < 100 ? "steady" : "growing");
}

int main(void) {
    sigset_t mask;
    sigemptyset(&mask), sigaddset(&mask, SIGUSR1), sigprocmask(SIG_BLOCK, &mask, NULL);
    signal(SIGUSR1, leave);
    getcontext(&task);
    task.uc_stack = (stack_t){.ss_sp = stack, .ss_size = sizeof stack}, task.uc_link = &scheduler;
    makecontext(&task, work, 0);
    return swapcontext(&scheduler, &task);
}
