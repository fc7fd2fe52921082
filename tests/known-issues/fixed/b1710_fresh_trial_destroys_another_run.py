#!/usr/bin/env python3
"""B1710: a trial on one node, with --fresh and its own --dir, -n and --env, leaves a suspended run of several nodes alone.

The job is a PBS script's, which is imitated by its file of nodes and a stand-in for ssh.

`plain`: the trial has no --fresh, and must run. `control`: there is no trial.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Job, broken, fresh, held, void
from stages import CONTROL, CUES, NET, finish, model, reach

command = model('char *name = getenv("OUT") ?: "log"; append(name, 1); stage(1); append(name, 2);')
cwd, tools = fresh(), fresh()
(tools / "ssh").write_text('#!/bin/sh\nfor line; do :; done\nexec sh -c "$line"\n')
(tools / "ssh").chmod(0o755)
os.environ.update(PBS_NODEFILE=str(tools / "nodes"), CUTLINE_SSH=str(tools / "ssh"), TMPDIR=str(fresh()))


def allocation(nodes, options="", command=command):
    (tools / "nodes").write_text("".join(f"{NET}.{it + 1}\n" for it in range(nodes)))
    return Job(f"--interval off --exclude {CUES} --shared {cwd} {options}", command, cwd)


job = allocation(2)
reach(job, 1)
job.process.send_signal(signal.SIGUSR1)
job.wait(30) == 75 or void(f"no suspension: {job.said()[-300:]}")
if not CONTROL:
    trial = allocation(1, "--env OUT=trial" + " --fresh" * ("plain" not in sys.argv), command.replace("-n 2", "-n 1"))
    finish(trial) == [0] or broken(f"the trial does not run: {trial.said()[-500:]}")
(code,) = finish(job := allocation(2))
log = (cwd / "log").read_text().split()
(held if (code, log) == (0, ["1", "2"]) else broken)(f"exit {code} with {log}: {job.said().strip()[-330:]}")
