#!/usr/bin/env python3
"""B1511: the same command resumes a suspended job, also if it now has several nodes where it had one.

The job is a PBS script's, which is imitated by its file of nodes and a stand-in for ssh.

`control`: the second allocation has one node too.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Job, broken, fresh, held, void
from stages import CONTROL, CUES, NET, finish, model, reach

home = fresh()
command, cwd, tools = (
    model('append("log", 1); stage(1); append("log", 2);'),
    fresh(),
    fresh(),
)
(tools / "ssh").write_text('#!/bin/sh\nfor line; do :; done\nexec sh -c "$line"\n')
(tools / "ssh").chmod(0o755)
os.environ.update(
    PBS_NODEFILE=str(tools / "nodes"),
    CUTLINE_SSH=str(tools / "ssh"),
    TMPDIR=str(fresh()),
)


def allocation(nodes):
    (tools / "nodes").write_text("".join(f"{NET}.{it + 1}\n" for it in range(nodes)))
    return Job(f"--interval off --exclude {CUES} --shared {cwd}", command, cwd, home)


job = allocation(1)
reach(job, 1)
job.process.send_signal(signal.SIGUSR1)
job.wait(30) == 75 or void(f"no suspension: {job.said()[-300:]}")
job = allocation(1 if CONTROL else 2)
(code,) = finish(job)
log = (cwd / "log").read_text().split()
if code == 0 and log == ["1", "2"]:
    held("the job has resumed")
(broken if code in (0, 65) else void)(
    f"exit {code} with {log}: {job.said().strip().splitlines()[-1]}"
)
