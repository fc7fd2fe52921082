/* Starts a child at every step. */
#include "../files/habit.h"

static void step(int number) {
    MUST(!system(text("exec /bin/true %d", number)));
    pace(), pace();
}
