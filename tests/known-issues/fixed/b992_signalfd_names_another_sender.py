#!/usr/bin/env python3
"""B992: a restored rank is the sender of its own signals, also when it reads them from a `signalfd`.

`control`: no node is lost.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Job, broken, build, held, void
from stages import CONTROL, CUES, FRAME, finish, reach, snapshot

MODEL = r"""
#include <signal.h>
#include <sys/signalfd.h>
static void model(void) {
    sigset_t set;
    struct signalfd_siginfo got;
    stage(1);
    sigemptyset(&set), sigaddset(&set, SIGWINCH), sigprocmask(SIG_BLOCK, &set, NULL);
    int fd = signalfd(-1, &set, 0);
    raise(SIGWINCH);
    if (read(fd, &got, sizeof got) != sizeof got) exit(1);
    close(fd);
    printf("%d %d\n", got.ssi_pid, getpid());
}
"""
job = Job(
    f"--interval off --exclude {CUES}", f"-n 2 {build(FRAME + MODEL, flags='-w')}"
)
reach(job, 1)
snapshot(job)
if not CONTROL:
    restores = len(job.events("restore_finished"))
    job.destroy(job.rank(0)["node"])
    job.nth("restore_finished", restores + 1)
finish(job) == [0] or void(f"the job has failed: {job.said()[-300:]}")
sender, rank = job.out.read_text().split()
(held if sender == rank else broken)(f"the sender is {sender}, and the rank is {rank}")
