#!/usr/bin/env python3
"""B1511: the same command resumes a suspended job, also if it now has one node where it had several.

The job is a PBS script's, which is imitated by its file of nodes and a stand-in for ssh.

`control`: the second allocation has two nodes too.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Job, broken, fresh, held, void
from stages import CONTROL, CUES, NET, finish, model, reach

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
    return Job(f"--interval off --exclude {CUES} --shared {cwd}", command, cwd)


job = allocation(2)
reach(job, 1)
job.process.send_signal(signal.SIGUSR1)
job.wait(30) == 75 or void(f"no suspension: {job.said()[-300:]}")
job = allocation(2 if CONTROL else 1)
(code,) = finish(job)
log = (cwd / "log").read_text().split()
if code == 0 and log == ["1", "2"]:
    held("the job has resumed")
(broken if code in (0, 65) else void)(
    f"exit {code} with {log}: {job.said().strip().splitlines()[-1]}"
)
