#!/usr/bin/env python3
"""B3403. `--pack` must put lost ranks only on a survivor that has the memory (Q64, P6). Each machine's job has a memory limit, as
under Slurm's `--mem`, that holds one rank with its snapshot, but not two. So the restore must be refused until a machine comes.

`control` raises the limit, so that two ranks fit. It makes control groups below its own, and removes them."""
import os
import sys
import tempfile

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from cluster import *
from rig import broken, held

rows = [line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines()]
old = [path for _, names, path in rows if "memory" in names.split(",")]
OWN = Path("/sys/fs/cgroup/memory" + old[0]) if old else Path("/sys/fs/cgroup" + rows[-1][2])
GROUPS = [Path(tempfile.mkdtemp(prefix="limit", dir=OWN if old else OWN.parent)) for _ in range(3)]
for group in GROUPS:
    atexit.register(lambda group=group: (soon(lambda: not (group / "cgroup.procs").read_text(), 20), group.rmdir()))
    (group / ("memory.limit_in_bytes" if old else "memory.max")).write_text("900M" if CONTROL else "330M")
kills = lambda: sum(int(re.search(r"oom_kill (\d+)", (it / ("memory.oom_control" if old else "memory.events")).read_text())[1]) for it in GROUPS)


class Limited(Cluster):
    def start(self, number):
        (GROUPS[number] / "cgroup.procs").write_text(str(os.getpid()))
        super().start(number)
        (OWN / "cgroup.procs").write_text(str(os.getpid()))


job = Limited(3, 0, "--pack --interval off", f"-n 3 {LOAD} 170 20000")
soon(lambda: steps_since(0), 60), job.settle()
kills() and void("the limit is too low even for one rank")
began = job.kill(job.host(2))
soon(lambda: job.events("restore_finished", "restore_refused", since=began) or not job.alive(), 200)
job.story(began)
codes = [it.process.poll() for it in job.machines.values()]
if kills():
    broken(f"{len(job.events('restore_started'))} restores were packed into too little memory, and the kernel killed {kills()} processes; codes {codes}")
# A machine that dies in a sync brings a restore before its loss is known. That one still counts on it, and packs nothing.
lost = job.events("node_lost", since=began)
is_packed = not lost or job.events("restore_started", since=lost[0]["time"]) or job.events("rank_started", "restore_finished", since=began)
if job.events("restore_refused", since=began) and not is_packed:
    held("the restore was refused")
held("the ranks were packed, and ended rightly") if job.finish() else void(f"a wrong end: {codes}")
