#!/usr/bin/env python3
"""B3563; P8: a healthy job commits at its interval. Its executable is `touch`ed once, as against a scratch purge. No byte changes.

Arguments: the number of ranks (2), and `control` (no touch). `suspend`: SIGUSR1 follows the touch.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import os
import signal
import sys
import time

from rig import Job, broken, build, fresh, held

os.environ["HOME"], cues = str(fresh()), fresh()
ranks = next((int(it) for it in sys.argv[1:] if it.isdigit()), 2)
program = build(r"""
#include <mpi.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
char *state;
int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    long bytes = (2L + rank) << 20;
    explicit_bzero(state = malloc(bytes), bytes);
    while (access(argv[1], F_OK)) usleep(500000);
    return MPI_Finalize();
}""")
job = Job(f"--local-nodes 2 --interval 3s --failure-timeout 30s --exclude {cues}", f"-n {ranks} {program} {cues}/go")
job.nth("snapshot_committed", 2, 180)
began = time.time()
"control" in sys.argv or os.utime(program)
"suspend" in sys.argv and job.process.send_signal(signal.SIGUSR1)
since = lambda kind: [it for it in job.events(kind) if it["time"] > began]
job.until(lambda: since("snapshot_committed"), 170)
aborted, commits = since("snapshot_aborted"), since("snapshot_committed")
print([round(it["time"] - began) for it in aborted], [it["reason"] for it in aborted[-1:]])
(cues / "go").touch()
code = job.wait(60)
print(job.said()[-700:])
(held if commits and not any("changed while" in it["reason"] for it in aborted) and code in (0, 75) else broken)(
    f"{len(aborted)} snapshots aborted, next commit after {commits and round(commits[0]['time'] - began)} s, exit {code}")
