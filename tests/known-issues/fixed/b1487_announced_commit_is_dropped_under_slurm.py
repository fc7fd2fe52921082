#!/usr/bin/env python3
"""All nodes of a Slurm step die just as a commit is announced. The next step, on the same nodes and disks, silently takes the one before.

Slurm is imitated by its variables. strace slows each rename, as a busy disk would, to widen the window.

control: they die five seconds later.
"""

import atexit
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lab import everybody
from stages import (
    CONTROL,
    CUES,
    CUTLINE,
    NET,
    Job,
    broken,
    events,
    fresh,
    held,
    model,
    reach,
    snapshot,
    void,
)

command, cwd, homes = model("stage(1);"), fresh(), [fresh() for _ in range(3)]
options = f"--interval off --spares 1 --allow-memory-store --exclude {CUES} --shared {cwd} --archive {fresh()}/archive"


def step(number):
    slurm = dict(os.environ, SLURM_STEP_NODELIST=f"{NET}.[1-3]", SLURM_JOB_ID="42", SLURM_STEP_ID=str(number))
    return [
        Job(options, command, cwd, home, env=dict(slurm, SLURMD_NODENAME=f"{NET}.{n}"))
        for n, home in enumerate(homes, 1)
    ]


def start(*line):
    atexit.register(subprocess.Popen(line, stdout=subprocess.DEVNULL).kill)


jobs = step(0)
reach(jobs[0], 1)
jobs[0].dir = next(jobs[0].dir.rglob("sockets")).parent
snapshot(jobs[0])
renames = "rename,renameat,renameat2"
for job in jobs:
    start(
        "strace",
        "-qf",
        "-o/dev/null",
        f"-p{job.process.pid}",
        f"-etrace={renames}",
        f"-einject={renames}:delay_enter=1s",
    )
time.sleep(5)
start(CUTLINE, "snapshot", "--dir", jobs[0].dir)
last = jobs[0].until(lambda: events(jobs, "snapshot_committed")[1:], 30) or void("no second commit")
time.sleep(5 * CONTROL)
everybody(signal.SIGSTOP), everybody(signal.SIGKILL)
[job.process.wait() for job in jobs]

jobs = step(1)
restored = jobs[0].until(lambda: events(jobs, "restore_finished"), 30) or void(f"no restore: {jobs[0].said()[-300:]}")
announced, taken = last[0]["snapshot"], restored[0]["snapshot"]
(held if taken == announced else broken)(f"snapshot {announced} was announced, and the job came back at {taken}")
