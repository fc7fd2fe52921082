/* The program remembers the ids of itself and its threads, and goes on using them. */
#include "habit.h"
#include <asm/prctl.h>
#include <sched.h>
#include <semaphore.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

static sem_t heard;
static pthread_t hearer;
static volatile pid_t sleeper_id;

static void hear(int signal) {
    hearer = pthread_self();
    sem_post(&heard);
}

static void await_hearing(void) {
    while (sem_wait(&heard) != 0) CHECK(errno == EINTR);
}

static void *sleeps(void *unused) {
    for (sleeper_id = gettid();; pause()) CHECK(gettid() == sleeper_id);
    return unused;
}

static void check_thread(pthread_t thread, const cpu_set_t *bound) {
    cpu_set_t processors;
    pthread_attr_t attributes;
    struct sched_param priority;
    int policy;
    char name[16];
    CHECK(!pthread_setname_np(thread, "sleeper") && !pthread_getname_np(thread, name, sizeof name));
    CHECK(!strcmp(name, "sleeper"));
    CHECK(!pthread_getaffinity_np(thread, sizeof processors, &processors) && CPU_EQUAL(&processors, bound));
    CHECK(!pthread_getattr_np(thread, &attributes) && !pthread_attr_destroy(&attributes));
    CHECK(!pthread_getschedparam(thread, &policy, &priority) && !pthread_setschedparam(thread, policy, &priority));
    CHECK(pthread_kill(thread, SIGUSR1) == 0);
    await_hearing();
    CHECK(pthread_equal(hearer, thread));
}

static void check_child(pid_t pid) {
    int status;
    pid_t child = fork();
    if (child == 0) _exit(getppid() != pid || kill(pid, SIGUSR1) != 0);
    while (waitpid(child, &status, 0) != child) CHECK(errno == EINTR);
    CHECK(status == 0);
    await_hearing();
}

int main(void) {
    const pid_t pid = getpid(), parent = getppid();
    void *base;
    CHECK(!syscall(SYS_arch_prctl, ARCH_SET_GS, &base));
    const char *executable = realpath("/proc/self/exe", NULL);
    char status[32];
    sprintf(status, "/proc/%d/status", pid);
    struct rlimit size = {0, 0};
    CHECK(!getrlimit(RLIMIT_FSIZE, &size) && (size.rlim_cur = 1L << 40) && !setrlimit(RLIMIT_FSIZE, &size));
    sem_init(&heard, 0, 0);
    handle(SIGUSR1, hear, 0);
    pthread_setname_np(pthread_self(), "remembered");
    pthread_t sleeper = start(sleeps, NULL);
    cpu_set_t one;
    CPU_ZERO(&one);
    CPU_SET(sched_getcpu(), &one);
    CHECK(!pthread_setaffinity_np(sleeper, sizeof one, &one));
    while (!sleeper_id) usleep(1000);

    THROUGH_THE_FAULTS {
        char name[16];
        CHECK(access(status, R_OK) == 0 && stat(status, &(struct stat){0}) == 0);
        CHECK(getpid() == pid && gettid() == pid && syscall(SYS_gettid) == pid);
        CHECK(!pthread_getname_np(pthread_self(), name, sizeof name) && !strcmp(name, "remembered"));
        CHECK(!prlimit(pid, RLIMIT_FSIZE, NULL, &size) && size.rlim_cur == 1L << 40);
        CHECK(raise(SIGUSR1) == 0 && sem_trywait(&heard) == 0);
        CHECK(kill(pid, SIGUSR1) == 0);
        await_hearing();
        CHECK(syscall(SYS_tgkill, pid, sleeper_id, SIGUSR1) == 0);
        await_hearing();
        CHECK(tgkill(pid, sleeper_id, SIGUSR1) == 0);
        await_hearing();
        CHECK(pthread_sigqueue(sleeper, SIGUSR1, (union sigval){0}) == 0);
        await_hearing();
        CHECK(getpgid(pid) == getpgrp() && getpriority(PRIO_PROCESS, pid) == nice(0));
        CHECK(getppid() == parent && kill(parent, 0) == 0);
        CHECK(!syscall(SYS_arch_prctl, ARCH_GET_GS, &base) && base == &base);
        check_thread(sleeper, &one);
        check_child(pid);
        pace();
    }
    CHECK(!sched_setaffinity(pid, sizeof one, &one) && CPU_ISSET(sched_getcpu(), &one));
    CHECK(!strcmp(realpath("/proc/self/exe", NULL), executable));
    CHECK(pthread_cancel(sleeper) == 0 && join(sleeper) == PTHREAD_CANCELED);
    return passed();
}
