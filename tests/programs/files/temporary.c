/* Keeps named files in $TMPDIR, one open and one by its remembered path, and files without a name in ELSEWHERE. */
#include "habit.h"

#include <semaphore.h>
#include <sys/mman.h>

static void step(int number) {
    static char path[512];
    static int held, nameless[3];
    if (number == 0) {
        char name[256];
        snprintf(path, sizeof path, "%s/log.%d", getenv("TMPDIR"), rank);
        MUST((held = open(text("%s/state.%d", getenv("TMPDIR"), rank), O_RDWR | O_CREAT | O_TRUNC, 0600)) >= 0);
        MUST((nameless[0] = fileno(tmpfile())) >= 0);
        snprintf(name, sizeof name, "%s/scratchXXXXXX", getenv("ELSEWHERE"));
        MUST((nameless[1] = mkstemp(name)) >= 0 && unlink(name) == 0);
        snprintf(name, sizeof name, "/cutline-test-%d-%ld", getpid(), random() ^ (long)&name);
        MUST((nameless[2] = shm_open(name, O_RDWR | O_CREAT | O_EXCL, 0600)) >= 0 && shm_unlink(name) == 0);
        sem_t *semaphore = sem_open(name, O_CREAT | O_EXCL, 0600, 1);
        MUST(semaphore != SEM_FAILED && sem_unlink(name) == 0 && sem_wait(semaphore) == 0);
    }
    int log = open(path, O_WRONLY | O_CREAT | (number == 0 ? O_TRUNC : O_APPEND), 0600);
    put(log, text("%d\n", number)), close(log);
    witness_file(path);
    bump(held, 8 * (number % 5));
    witness_file(text("%s/state.%d", getenv("TMPDIR"), rank));
    for (int index = 0; index < 3; index++) bump(nameless[index], 8 * (number % 3));
    pace();
}
