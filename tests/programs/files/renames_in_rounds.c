/* In each round, renames and links files that it began before the round's snapshot, and checks every name on the way. */
#include "process/habit.h"
#include <sys/stat.h>

static void add(const char *name, const char *text) {
    FILE *file = fopen(name, "a");
    CHECK(file && fputs(text, file) >= 0 && !fclose(file));
}

/* An absent file holds NULL. */
static int holds(const char *name, const char *text) {
    char found[64] = "";
    FILE *file = fopen(name, "r");
    if (!file) return !text;
    CHECK(fread(found, 1, sizeof found - 1, file) && !fclose(file));
    return text && !strcmp(found, text);
}

/* Tells the test that the program has come here, and waits until it takes that sign away. */
static void stop_at(const char *place) {
    char sign[4096];
    snprintf(sign, sizeof sign, "%s/%s", getenv("TEST_CUES"), place);
    add(sign, "");
    while (cued(place)) usleep(2000);
}

int main(void) {
    for (int round = 0; !cued("end"); round++) {
        char directory[16];
        sprintf(directory, "%d", round);
        CHECK(!mkdir(directory, 0755) && !chdir(directory));
        add("new", "a"), add("next", "b"), add("last", "old");
        stop_at("cut");
        stop_at("work");
        CHECK(holds("restart", NULL) && holds("twin", NULL) && holds("last", "old") && holds("new", "a"));
        CHECK(!rename("new", "restart") && !link("next", "twin") && !rename("next", "last"));
        add("restart", "c"), add("twin", "d");
        stop_at("done");
        CHECK(holds("new", NULL) && holds("next", NULL) && holds("restart", "ac") && holds("last", "bd"));
        stop_at("checked");
        CHECK(!chdir(".."));
    }
    return passed();
}
