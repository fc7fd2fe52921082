/* Has large thread-local variables, as OpenMP's threadprivate gives. Each thread's stack has to hold them. */
#include "habit.h"

static __thread volatile char field[16 << 20];

int main(void) {
    field[sizeof field - 1] = 42;
    THROUGH_THE_FAULTS pace();
    CHECK(field[sizeof field - 1] == 42);
    return passed();
}
