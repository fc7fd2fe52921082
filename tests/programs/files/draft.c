/* Works in one small file that is never given a name, though it could be. */
#include "habit.h"

static void step(int number) {
    static int draft;
    if (number == 0) MUST((draft = open(".", O_RDWR | O_TMPFILE, 0644)) > 0);
    bump(draft, 0);
    pace();
}
