#!/usr/bin/env python3
"""B492; P7: a snapshot does not hold the program up. It judges by the clock, so it needs a quiet machine, and is not in `cases.txt`.

The model writes 200 files, and the power is cut. The job is resumed with a full archive, and takes snapshots while it makes the files
again. The model notes its longest step. This is what is known of the one run that showed the bug, and has not shown it again so far.

`control`: the archive has room.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

import ctypes
CLONE_NEWNS = 0x20000
shell = lambda script: subprocess.run(["sh", "-ec", script], check=True)
ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0 or void("this needs root, for a mount namespace")
disks, mount, archive = fresh(), fresh(), fresh()
shell("mount --make-rprivate /")
for image, place in (("first", mount), ("archive", archive)):
    shell(f"truncate -s 200M {disks}/{image}; mkfs.ext4 -q -m 0 {disks}/{image}; mount {disks}/{image} {place}; mkdir {place}/run")
    atexit.register(subprocess.call, ["umount", "-l", place])
command = model(r"""
    stage(1);
    double longest = 0;
    for (int n = 0; n < 200; n++) {
        char name[30];
        double began = MPI_Wtime();
        sprintf(name, "day%d", n), append(name, n), append("log", n), usleep(50000);
        if (MPI_Wtime() - began > longest) longest = MPI_Wtime() - began;
    }
    stage(2);
    printf("%.0f\n", longest * 1000 - 50);
""")
cwd = mount / "run"
options = f"--local-nodes 2 --interval off --exclude {CUES} --archive {archive}/run --shared {cwd}"
job = Job(options, command, cwd)
reach(job, 1)
snapshot(job)
job.nth("snapshot_archived")
go(1)
reach(job, 2)
job.stop()
shell(f"sync -f {mount}; cp {disks}/first {disks}/second; umount -l {mount}; mount {disks}/second {mount}")
hold(1)
(CUES / "at2").unlink()
job = Job(options, command, cwd, job.home)
reach(job, 1)
CONTROL or subprocess.run(f"cat /dev/zero >{archive}/hog", shell=True, capture_output=True)
go(1)
while not (CUES / "at2").exists():
    snapshot(job)
commits = len(job.events("snapshot_committed")) - 1
(archive / "hog").unlink(missing_ok=True)
finish(job) == [0] or void(f"the job has failed: {job.said()[-300:]}")

longest_ms = int(job.out.read_text())
(broken if longest_ms > 1000 else held)(f"over {commits} snapshots, the longest step was held up for {longest_ms} ms")
