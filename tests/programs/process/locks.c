/* Locks that know their owner are held through every restore, and others wait for them. */
#include "habit.h"

static pthread_mutex_t recursive = PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP;
static pthread_mutex_t checking = PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP;
static pthread_mutex_t robust, inheriting;
static pthread_rwlock_t table = PTHREAD_RWLOCK_INITIALIZER;

static void *dies_holding(void *unused) {
    CHECK(pthread_mutex_lock(&robust) == 0);
    await_cue("end");
    return unused;
}

static void *queues_for(void *mutex) {
    CHECK(pthread_mutex_lock(mutex) == 0 && pthread_mutex_unlock(mutex) == 0);
    return NULL;
}

/* The kernel may give a new thread the id that the owner had in an earlier life. */
static void *is_a_stranger(void *unused) {
    CHECK(pthread_mutex_trylock(&recursive) == EBUSY && pthread_mutex_unlock(&checking) == EPERM);
    return unused;
}

int main(void) {
    pthread_mutexattr_t kind;
    CHECK(!pthread_mutexattr_init(&kind) && !pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST));
    CHECK(!pthread_mutex_init(&robust, &kind));
    CHECK(!pthread_mutexattr_init(&kind) && !pthread_mutexattr_setprotocol(&kind, PTHREAD_PRIO_INHERIT));
    CHECK(!pthread_mutex_init(&inheriting, &kind));

    CHECK(!pthread_mutex_lock(&recursive) && !pthread_mutex_lock(&checking) && !pthread_mutex_lock(&inheriting));
    CHECK(!pthread_rwlock_wrlock(&table));
    pthread_t threads[] = {start(dies_holding, NULL), start(queues_for, &checking), start(queues_for, &inheriting)};
    THROUGH_THE_FAULTS {
        CHECK(pthread_mutex_trylock(&recursive) == 0 && pthread_mutex_unlock(&recursive) == 0);
        CHECK(pthread_mutex_lock(&checking) == EDEADLK && pthread_rwlock_rdlock(&table) == EDEADLK);
        join(start(is_a_stranger, NULL));
        pace();
    }
    CHECK(!pthread_mutex_unlock(&recursive) && !pthread_mutex_unlock(&checking));
    CHECK(!pthread_mutex_unlock(&inheriting) && !pthread_rwlock_unlock(&table));
    for (int index = 0; index < 3; index++) join(threads[index]);
    CHECK(pthread_mutex_trylock(&robust) == EOWNERDEAD);
    return passed();
}
