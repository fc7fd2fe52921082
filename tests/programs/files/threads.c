/* Threads that keep files busy while one of them starts children, and a signal handler that writes too.
 * build with: -pthread */
#include "habit.h"

#include <pthread.h>
#include <signal.h>

enum { THREADS = 3 };

static int log_of_signals;

static void on_signal(int signal) { MUST(write(log_of_signals, "signal\n", 7) == 7); }

static void *work(void *index) {
    char name[32];
    snprintf(name, sizeof name, "thread.%d.%ld", rank, (long)index);
    int fd = open(name, O_RDWR | O_CREAT, 0644);
    for (int round = 0; round < 2000; round++) {
        uint64_t word = 0;
        MUST(pread(fd, &word, 8, round % 100 * 4096) >= 0);
        word = word * 31 + round;
        MUST(pwrite(fd, &word, 8, round % 100 * 4096) == 8);
    }
    close(fd);
    return NULL;
}

static void step(int number) {
    if (number == 0) {
        MUST((log_of_signals = open(text("signals.%d", rank), O_WRONLY | O_CREAT | O_APPEND, 0644)) > 0);
        signal(SIGUSR2, on_signal);
    }
    pthread_t threads[THREADS];
    for (long index = 0; index < THREADS; index++) pthread_create(&threads[index], NULL, work, (void *)index);
    raise(SIGUSR2);
    if (number % 3 == 0) MUST(system(text("echo %d >> children.%d", number, rank)) == 0);
    for (int index = 0; index < THREADS; index++) pthread_join(threads[index], NULL);
    witness_file(text("thread.%d.0", rank));
    pace();
}
