/* Cancels a thread in each kind of wait, on every step, and expects its cleanup to run.
 * build with: -pthread -fexceptions */
#include "../files/habit.h"

#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/socket.h>

enum { ON_CONDITION, ON_SEMAPHORE, IN_READ, IN_POLL, IN_SLEEP, KINDS };

static int cleanups, ends[2];
static sem_t never;

static void clean_up(void *mutex) { cleanups++, pthread_mutex_unlock(mutex); }

static void *wait_for_ever(void *kind) {
    pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
    pthread_mutex_lock(&mutex);
    pthread_cleanup_push(clean_up, &mutex);
    for (char byte;;) switch ((long)kind) {
        case ON_CONDITION: pthread_cond_wait(&condition, &mutex); break;
        case ON_SEMAPHORE: sem_wait(&never); break;
        case IN_READ: (void)!read(ends[0], &byte, 1); break;
        case IN_POLL: poll(NULL, 0, -1); break;
        default: sleep(1000);
    }
    pthread_cleanup_pop(0);
}

static void step(int number) {
    pthread_t threads[KINDS];
    if (number == 0) MUST(!pipe(ends) && !sem_init(&never, 0, 0));
    for (long kind = 0; kind < KINDS; kind++) MUST(!pthread_create(&threads[kind], NULL, wait_for_ever, (void *)kind));
    pace();
    for (long kind = 0; kind < KINDS; kind++) MUST(!pthread_cancel(threads[kind]) && !pthread_join(threads[kind], NULL));
    witness_number(cleanups);
}
