/* Appends by inline assembly, from every kind of thread and from a signal handler, while trying to be rid of SIGSYS.
 * build with: -pthread */
#include "../files/habit.h"
#include "raw.h"

#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <time.h>

static char path[64];
static sem_t done, wanted[2];

static void append_and_tell(union sigval unused) { MUST(raw_append(path) && !sem_post(&done)); }

static void *append_once(void *unused) {
    append_and_tell((union sigval){0});
    return NULL;
}

static void *append_when_wanted(void *semaphore) {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, NULL);
    while (!sem_wait(semaphore)) append_once(NULL);
    return NULL;
}

/* Runs before any library's constructor, as the start of OpenBLAS's threads runs before cutline's. */
static void start_early_thread(void) {
    sem_init(&wanted[0], 0, 0);
    pthread_create(&(pthread_t){0}, NULL, append_when_wanted, &wanted[0]);
}
__attribute__((section(".preinit_array"), used)) static void (*early)(void) = start_early_thread;

/* It ends as a language runtime's may, with an rt_sigreturn of its own. */
static void on_signal(int signal, siginfo_t *info, void *context) {
    append_once(NULL);
    __asm__ volatile("mov %0, %%rsp; syscall" : : "r"(context), "a"(SYS_rt_sigreturn) : "memory");
}

static void on_sigsys(int signal) { witness_number(signal); }

static void await(const char *who, void (*start)(void)) {
    snprintf(path, sizeof path, "%s.%d", who, rank);
    start();
    MUST(!sem_wait(&done));
    witness_file(path);
}

static void in_main(void) { append_once(NULL); }
static void in_early_thread(void) { sem_post(&wanted[0]); }
static void in_old_thread(void) { sem_post(&wanted[1]); }
static void in_handler(void) { raw(SYS_tgkill, raw(SYS_getpid, 0, 0, 0, 0), raw(SYS_gettid, 0, 0, 0, 0), SIGUSR2, 0); }

static void in_new_thread(void) {
    pthread_t thread;
    MUST(!pthread_create(&thread, NULL, append_once, NULL) && !pthread_join(thread, NULL));
}

static void in_helper_thread(void) {
    static timer_t timer;
    static int is_made;
    struct sigevent event = {.sigev_notify = SIGEV_THREAD, .sigev_notify_function = append_and_tell};
    if (!is_made++) MUST(!timer_create(CLOCK_MONOTONIC, &event, &timer));
    MUST(!timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1}, NULL));
}

static void step(int number) {
    static long pid;
    if (number == 0) {
        pid = getpid();
        MUST(!sem_init(&done, 0, 0) && !sem_init(&wanted[1], 0, 0));
        MUST(!pthread_create(&(pthread_t){0}, NULL, append_when_wanted, &wanted[1]));
        long action[4] = {(long)on_signal, SA_SIGINFO | 0x04000000 /* SA_RESTORER */, (long)abort, -1};
        MUST(!raw(SYS_rt_sigaction, SIGUSR2, (long)action, 0, 8));
    }
    MUST(raw(SYS_getpid, 0, 0, 0, 0) == pid);

    /* The program's own SIGSYS arrives, and no other. */
    witness_number(signal(SIGSYS, on_sigsys) == SIG_IGN);
    await("main", in_main);
    raise(SIGSYS);
    MUST(signal(SIGSYS, SIG_IGN) == on_sigsys);

    long sigsys = 1L << (SIGSYS - 1);
    raw(SYS_rt_sigprocmask, SIG_BLOCK, (long)&sigsys, 0, 8);
    await("early", in_early_thread);
    await("old", in_old_thread);
    await("new", in_new_thread);
    await("helper", in_helper_thread);
    await("handler", in_handler);
    raw(SYS_rt_sigprocmask, SIG_UNBLOCK, (long)&sigsys, 0, 8);
    pace();
}
