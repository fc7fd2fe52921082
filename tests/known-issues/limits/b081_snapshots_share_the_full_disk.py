#!/usr/bin/env python3
"""P8: a job that fits its disk in a plain run must get to its end.

The model has a script delete a restart file that takes most of the disk, and writes the next. The journal keeps the old one until a commit.
`--dir` is on the same disk, so there is no room for the snapshot.
"""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

CUES = fresh()
program = build(r"""
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
    MPI_Init(0, 0);
    puts("ready"), fflush(stdout);
    while (access(CUES "/go", F_OK)) usleep(10000);
    static char block[1 << 20];
    int restart = system("rm restart") ? -1 : creat("restart", 0644);
    for (int n = 0; n < 100; n++) if (write(restart, block, sizeof block) < 0) return 1;
    return MPI_Finalize();
}""".replace("CUES", f'"{CUES}"'))
disk = fresh()
subprocess.call(["mount", "-t", "tmpfs", "-o", "size=199m,mode=755", "none", disk]) and void("no disk can be mounted")
atexit.register(subprocess.call, ["umount", "-l", disk])
(disk / "run").mkdir()
(disk / "run/restart").write_bytes(bytes(100 << 20))
options = f"--local-nodes 1 --spares 1 --interval 1s --allow-memory-store --exclude {CUES}"
home = fresh()
(disk / "job").mkdir()
(home / "job").symlink_to(disk / "job")
job = Job(options, f"-n 1 {program}", cwd=disk / "run", home=home)
job.nth("snapshot_committed")
(CUES / "go").touch()
job.until(lambda: "waits for room" in job.said()) or void(f"the disk did not fill: {job.said()[-300:]}")
code = job.wait(10)
held("a commit has made room") if code == 0 else broken(f"exit {code}: {job.said()[-200:]}")
