/* B1450. Computes, makes calls and stores to a mapped file on stacks with 1 KiB to spare. Below each lies a field that
 * must stay as it is. It has a handler for faults, as Fortran's runtime has.
 * build with: -Wl,-z,now */
#include "habit.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <ucontext.h>

enum { PAINT = 0x5a };

typedef struct {
    char field[16 << 10];
    _Alignas(64) char stack[1 << 10];
} Memory;

static int fd;
static volatile long *mapped;

static void work(void) {
    long result;
    for (volatile int spin = 0; spin < 300000; spin++) {}
    ++*mapped;
    __asm__ volatile("syscall" : "=a"(result) : "a"(SYS_fsync), "D"(-1) : "rcx", "r11", "memory");
    if (result != -EBADF || pwrite(fd, "again", 5, 100) != 5 || close(open(".", O_RDONLY)) || access(".", F_OK)) _exit(3);
    usleep(100);
}

static void check(Memory *memory) {
    for (size_t at = 0; at < sizeof memory->field; at++) CHECK(memory->field[at] == PAINT);
}

static void by_context(Memory *memory) {
    ucontext_t caller, task;
    memset(memory, PAINT, sizeof *memory), getcontext(&task);
    task.uc_stack = (stack_t){.ss_sp = memory->stack, .ss_size = sizeof memory->stack}, task.uc_link = &caller;
    makecontext(&task, work, 0), swapcontext(&caller, &task);
    check(memory);
}

/* As Boost.Context and Argobots do. */
__asm__("call_on: push %rbp; mov %rsp, %rbp; mov %rsi, %rsp; call *%rdi; leave; ret");
void call_on(void (*)(void), char *top);

static void by_hand(Memory *memory) {
    memset(memory, PAINT, sizeof *memory);
    call_on(work, memory->stack + sizeof memory->stack);
    check(memory);
}

static void *run(void *has_signal_stack) {
    Memory local, *allocated = malloc(sizeof local);
    if (has_signal_stack) CHECK(sigaltstack(&(stack_t){.ss_sp = malloc(2048), .ss_size = 2048}, NULL) == 0);
    THROUGH_THE_FAULTS by_context(allocated), by_hand(allocated), by_context(&local);
    return NULL;
}

static void die(int signal) { _exit(4); }

int main(void) {
    fd = fileno(tmpfile());
    CHECK(ftruncate(fd, 1 << 20) == 0);
    mapped = mmap(NULL, 1 << 20, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    handle(SIGSEGV, die, 0);
    pthread_t thread = start(run, "yes");
    run(NULL), join(thread);
    return passed();
}
