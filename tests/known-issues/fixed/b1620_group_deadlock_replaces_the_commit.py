#!/usr/bin/env python3
"""Q59, P22: a deadlock never replaces a commit, and the job stops with 65, naming who waits. groups.md gives "the same promises".

After a commit, two ranks wait for each other in `cutline_receive`. Nothing is ever said, and the deadlock is committed at every interval.

`control` waits in `MPI_Recv` instead.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import CUTLINE, Job, broken, build, fresh, held

MODEL = r"""
#include <cutline.h>
#include <mpi.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int other = 1 - cutline_rank(), word;
    if (argc > 2) MPI_Init(&argc, &argv);
    while (access(argv[1], F_OK)) usleep(20000);
    if (argc > 2) MPI_Recv(&word, 1, MPI_INT, other, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    else cutline_receive(other, 0, &word, sizeof word);
}
"""
cues = fresh()
model = build(MODEL, flags=f"-I {Path(CUTLINE).resolve().parent.parent}/include")
job = Job(
    f"--local-nodes 2 --allow-memory-store --interval 3s --stall-timeout 5s --exclude {cues}",
    f"-n 2 {model} {cues}/hang {'mpi' * ('control' in sys.argv)}",
)
job.nth("snapshot_committed")
(cues / "hang").touch()
code = job.wait(60)
commits = len(job.events("snapshot_committed")) - 1
if code == 65 and job.events("job_stalled"):
    held(f"it has stopped, after {commits} more commits")
broken(f"exit code {code} after 60 s, and {commits} commits of the deadlock; it said {job.said()[-300:]!r}")
