/* Signals itself without rest until the cue "hurry", and checks the sender in each way of taking a signal. */
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/signalfd.h>
#include <sys/uio.h>
#include <unistd.h>

int main(void) {
    char cue[4096], *cues = getenv("TEST_CUES");
    snprintf(cue, sizeof cue, "%s/hurry", cues ? cues : "");
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGUSR2);
    sigprocmask(SIG_BLOCK, &signals, NULL);
    int fd = signalfd(-1, &signals, 0), self = getpid();
    do {
        for (int turn = 0; turn < 3000; turn++) {
            siginfo_t info = {0};
            struct signalfd_siginfo record = {0};
            struct iovec halves[] = {{&record, 14}, {(char *)&record + 14, sizeof record - 14}};
            int way = turn % 3;
            kill(self, SIGUSR2);
            long result = way == 0 ? sigwaitinfo(&signals, &info)
                        : way == 1 ? read(fd, &record, sizeof record)
                                   : readv(fd, halves, 2);
            if (result <= 0 || (way ? (int)record.ssi_pid : info.si_pid) != self || record.ssi_errno) {
                static int was_said[3];
                if (!was_said[way]++) printf("wrong sender in way %d\n", way);
            }
        }
    } while (cues && access(cue, F_OK));
}
