/* Cancels a thread that holds the C library's signal back for a whole step, as a thread that is parked for a cut does.
 * build with: -pthread -fexceptions */
#include "../files/habit.h"

#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/syscall.h>

enum { CANCEL_SIGNAL = 32 };

static atomic_int is_holding;

static void change_mask(int how) {
    unsigned long set = 1ul << (CANCEL_SIGNAL - 1);
    syscall(SYS_rt_sigprocmask, how, &set, NULL, sizeof set);
}

static void *hold_back(void *not_cancelled) {
    pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, NULL);
    change_mask(SIG_BLOCK);
    for (is_holding = 1; is_holding;) syscall(SYS_nanosleep, &(struct timespec){.tv_nsec = 1000000}, NULL);
    change_mask(SIG_UNBLOCK);
    return not_cancelled;
}

static void step(int number) {
    pthread_t thread;
    void *result;
    MUST(!pthread_create(&thread, NULL, hold_back, NULL));
    while (!is_holding) sched_yield();
    MUST(!pthread_cancel(thread));
    pace();
    is_holding = 0;
    MUST(!pthread_join(thread, &result) && result == PTHREAD_CANCELED);
    witness_number(number);
}
