/* Keeps SIGUSR1 pending until the test asks for the end, as any rank may for an instant. */
#include "cues.h"

#include <signal.h>
#include <stdio.h>

int main(void) {
    sigset_t usr1;
    sigemptyset(&usr1);
    sigaddset(&usr1, SIGUSR1);
    sigprocmask(SIG_BLOCK, &usr1, NULL);
    puts("blocked"), fflush(stdout);
    await_cue("end");
    return sigprocmask(SIG_UNBLOCK, &usr1, NULL);
}
