#!/usr/bin/env python3
"""B1580: a job that is suspended on one node, and given up by --fresh on two, does not come back on one.

The job is a PBS script's, which is imitated by its file of nodes and a stand-in for ssh.

`control`: the last allocation has two nodes.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Job, broken, fresh, held, void
from stages import CONTROL, CUES, NET, finish, go, model, reach

command, cwd, tools = (
    model('stage(1); append("log", 1); stage(2);'),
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


def allocation(nodes, home=None, options=""):
    (tools / "nodes").write_text("".join(f"{NET}.{it + 1}\n" for it in range(nodes)))
    return Job(f"--interval off --exclude {CUES} --shared {cwd} {options}", command, cwd, home)


def suspend(job, stage):
    reach(job, stage)
    job.process.send_signal(signal.SIGUSR1)
    job.wait(30) == 75 or void(f"no suspension: {job.said()[-300:]}")


suspend(first := allocation(1), 1)
go(1)
suspend(second := allocation(2, options="--fresh"), 2)
(code,) = finish(allocation(2, second.home) if CONTROL else allocation(1, first.home))
log = (cwd / "log").read_text().split()
(held if log == ["1"] else broken)(f"exit {code} with {log}")
