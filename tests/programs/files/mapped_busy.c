/* Large shared mappings that never rest, so that every cut falls among stores: threads scatter over two views of one
 * file and over anonymous memory, messages arrive in them, a lock lives there, and the file grows and shrinks. */
#include "habit.h"

#include <pthread.h>
#include <signal.h>
#include <sys/mman.h>

enum { THREADS = 3, MB = 1 << 20, BYTES = 16 * MB, WORDS = BYTES / 8, BOTH = PROT_READ | PROT_WRITE };

static uint64_t *views[3];
static pthread_mutex_t *lock;
static int fd, step_number;

static void *scatter(void *argument) {
    uint64_t thread = (uint64_t)argument, random = step_number * THREADS + thread;
    for (int count = 0; count < 3000; count++) {
        random = random * 6364136223846793005u + 1;
        uint64_t *word = &views[count % 3][(random >> 33) % (WORDS / THREADS) * THREADS + thread];
        *word = *word * 31 + random;
        if (count % 200 == 0 && !cued("hurry")) usleep(500);
    }
    MUST(pthread_mutex_lock(lock) == 0);
    views[2][WORDS + 100]++;
    MUST(pthread_mutex_unlock(lock) == 0);
    return NULL;
}

static void step(int number) {
    static size_t bytes = BYTES;
    if (number == 0) {
        sigset_t all;
        MUST(sigfillset(&all) == 0 && pthread_sigmask(SIG_BLOCK, &all, NULL) == 0);
        MUST((fd = open(text("own.%d", rank), O_RDWR | O_CREAT, 0644)) >= 0 && ftruncate(fd, BYTES) == 0);
        for (int view = 0; view < 2; view++) views[view] = mmap(NULL, BYTES, BOTH, MAP_SHARED, fd, 0);
        views[2] = mmap(NULL, BYTES + 4096, BOTH, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
        lock = (pthread_mutex_t *)&views[2][WORDS];
    }
    pthread_t threads[THREADS];
    step_number = number;
    for (long at = 0; at < THREADS; at++) MUST(pthread_create(&threads[at], NULL, scatter, (void *)at) == 0);
    for (int at = 0; at < THREADS; at++) MUST(pthread_join(threads[at], NULL) == 0);

    char *from = (char *)views[number % 3] + number % 7 * MB, *to = (char *)views[(number + 1) % 3] + 14 * MB;
    MPI_Sendrecv(from, MB, MPI_BYTE, (rank + 1) % ranks, 0, to, MB, MPI_BYTE, (rank + ranks - 1) % ranks, 0,
                 MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MUST(pwrite(fd, &digest, 8, number * 70001) == 8);
    if (number % 5 == 4) {
        size_t next = BYTES + number / 5 % 3 * MB;
        MUST(ftruncate(fd, next) == 0 && (views[0] = mremap(views[0], bytes, next, MREMAP_MAYMOVE)) != MAP_FAILED);
        views[0][(bytes = next) / 8 - 1]++;
    }
    uint64_t sum = views[2][WORDS + 100];
    for (int at = 0; at < WORDS; at++) sum += views[1][at] * 3 + views[2][at];
    witness_number(sum);
    if (number == 150 && getenv("CRASH") && mprotect(views[2], 4096, PROT_READ) == 0) views[2][0]++;
}
