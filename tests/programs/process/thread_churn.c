/* Threads start and end without a break, so that every cut meets some that are doing so. */
#include "habit.h"

static __thread long own = 7;

static void *adds(void *number) {
    own += (long)number;
    free(malloc(1000));
    return (void *)own;
}

static void *breeds(void *unused) {
    THROUGH_THE_FAULTS {
        pthread_t brood[4];
        for (long index = 0; index < 4; index++) brood[index] = start(adds, (void *)index);
        CHECK(pthread_detach(start(adds, NULL)) == 0);
        for (long index = 0; index < 4; index++) CHECK((long)join(brood[index]) == 7 + index);
    }
    return unused;
}

int main(void) {
    pthread_t other = start(breeds, NULL);
    breeds(NULL);
    join(other);
    return passed();
}
