/* Reads an input and puts an empty directory in the place of its directory. It moves it back when the test says so. */
#include "habit.h"

static void step(int number) {
    witness_file("data/terrain");
    if (number > 0) return;
    MUST(rename("data", "old") == 0 && mkdir("data", 0755) == 0);
    puts("away"), fflush(stdout);
    await_cue("back");
    MUST(rename("old", "data") == 0);
    await_cue("hurry");
}
