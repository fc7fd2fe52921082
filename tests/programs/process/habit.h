/* What the programs in this folder share. Each keeps up one habit, and checks it, until the test ends it. */
#ifndef HABIT_H
#define HABIT_H
#define _GNU_SOURCE

#include "cues.h"
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define CHECK(truth)                                                                          \
    do {                                                                                      \
        if (!(truth)) {                                                                       \
            fprintf(stderr, "%s:%d: not so: %s (%m)\n", __FILE_NAME__, __LINE__, #truth);     \
            _exit(1);                                                                         \
        }                                                                                     \
    } while (0)

/* Repeats a statement until the faults are over, and then once more. */
#define THROUGH_THE_FAULTS for (int laps_left = 2; laps_left; laps_left -= cued("end"))

#define MS 1000000LL

static inline int64_t now_ns(clockid_t clock) {
    struct timespec time;
    CHECK(clock_gettime(clock, &time) == 0);
    return time.tv_sec * 1000 * MS + time.tv_nsec;
}

static inline struct timespec from_ns(int64_t ns) { return (struct timespec){ns / (1000 * MS), ns % (1000 * MS)}; }

static inline pthread_t start(void *(*routine)(void *), void *argument) {
    pthread_t thread;
    CHECK(pthread_create(&thread, NULL, routine, argument) == 0);
    return thread;
}

static inline void *join(pthread_t thread) {
    void *result;
    CHECK(pthread_join(thread, &result) == 0);
    return result;
}

static inline sigset_t only(int signal) {
    sigset_t set;
    sigemptyset(&set);
    sigaddset(&set, signal);
    return set;
}

static inline sigset_t block(int signal) {
    sigset_t set = only(signal);
    CHECK(pthread_sigmask(SIG_BLOCK, &set, NULL) == 0);
    return set;
}

static inline void handle(int signal, void (*handler)(int), int flags) {
    CHECK(sigaction(signal, &(struct sigaction){.sa_handler = handler, .sa_flags = flags}, NULL) == 0);
}

static inline int passed(void) { return puts("passed") < 0; }

#endif
