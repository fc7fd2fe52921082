#!/usr/bin/env python3
"""P14, P22, P16: recovery needs nobody, and whatever holds it up is named.

A rank takes a lock file (flock on a file from an earlier segment, which nobody writes) around its output. Its node freezes, and is given up. The frozen rank
keeps the lock. By default the lock was taken after the commit: the job is restored, and then waits for it for ever, in silence.
With `held` it was taken before the commit: the restore waits for two minutes, and gives 65.

`control` kills the node instead.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Job, broken, build, fresh, held, void

MODEL = r"""
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/file.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int rank, lock = open("lock", O_RDWR | O_CREAT, 0644);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 1) {
        puts("started"), fflush(stdout);
        while (access(argv[1], F_OK)) usleep(20000);
        flock(lock, LOCK_EX);
        FILE *out = fopen("out", "a");
        puts("locked"), fflush(stdout);
        while (access(argv[2], F_OK)) usleep(20000);
        fputs("result\n", out);
        fclose(out);
        flock(lock, LOCK_UN);
    }
    MPI_Finalize();
}
"""
cwd, cues = fresh(), fresh()
"held" in sys.argv and (cues / "lock").touch()
(cwd / "lock").touch()
job = Job(
    f"--local-nodes 2 --spares 1 --interval off --exclude {cues}",
    f"-n 2 {build(MODEL)} {cues}/lock {cues}/unlock",
    cwd,
)
out = job.cwd / "out"
job.until(out.exists if "held" in sys.argv else job.out.read_text) or void(
    "it has not started"
)
job.ask("snapshot").returncode and void("no commit")
(cues / "lock").touch()
# A rank that is frozen inside a call on a file is killed, which frees the lock.
job.until(lambda: "locked" in job.out.read_text()) or void("the lock is not held")
job.signal(
    job.rank(1)["node"], signal.SIGKILL if "control" in sys.argv else signal.SIGSTOP
)
job.nth("node_lost")
(cues / "unlock").touch()
code = job.wait(170)
if code == 0 and out.read_text() == "result\n":
    held("it has ended")
broken(f"exit code {code} within 170 s of the loss; {job.said()[-700:]!r}")
