/* Counts on C's promise that `errno` is zero at the start. */
#include "habit.h"

int main(void) {
    CHECK(errno == 0);
    return passed();
}
