/* A converter that gets no preloaded library, once it is linked statically. At SIGTERM it "dies", or "winds-up" with 0. */
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void wind_up(int signal) { _exit(0); }

int main(int argc, char **argv) {
    if (!strcmp(argv[1], "winds-up")) signal(SIGTERM, wind_up);
    fputs("working\n", stderr);
    while (access("../cues/hurry", F_OK)) usleep(1000);
    puts("whole");
}
