/* The main thread ends first, and the process ends with the last of the others. */
#include "habit.h"

static void *carries_on(void *main_thread) {
    CHECK(join((pthread_t)main_thread) == (void *)7);
    await_cue("end");
    passed();
    return NULL;
}

int main(void) {
    start(carries_on, (void *)pthread_self());
    pthread_exit((void *)7);
}
