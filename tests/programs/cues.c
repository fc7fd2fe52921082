/* A cue is an empty file in the folder that TEST_CUES names. The cue "hurry" stands for all of them. */
#include "cues.h"

#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int exists(const char *folder, const char *name) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s", folder, name);
    return access(path, F_OK) == 0;
}

int cued(const char *name) {
    const char *folder = getenv("TEST_CUES");
    return !folder || exists(folder, "hurry") || exists(folder, name);
}

void await_cue(const char *name) {
    while (!cued(name)) usleep(5000);
}

void pace(void) {
    if (!cued("hurry")) usleep(20000);
}

void pace_(void) { pace(); }
