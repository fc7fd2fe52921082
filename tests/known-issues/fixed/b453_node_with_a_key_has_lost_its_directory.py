#!/usr/bin/env python3
"""B453: a Slurm node that has lost its directory joins the step that resumes.

A step with --key and no archive is killed after a commit, and one node's directory is removed. In the next step that node looks for the others
under another name, and returns 69. Slurm is imitated by its variables.

`control`: there is no --key.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

command, cwd, homes = model("stage(1);"), fresh(), [fresh(), fresh()]
options = f"--interval 500ms --exclude {CUES} --shared {cwd}" + ("" if CONTROL else f" --key {KEY}")


def step(number, more=""):
    slurm = dict(os.environ, SLURM_STEP_NODELIST=f"{NET}.[1-2]", SLURM_JOB_ID=str(os.getpid()), SLURM_STEP_ID=str(number))
    return [Job(f"{options} {more}", command, cwd, homes[n], env=dict(slurm, SLURMD_NODENAME=f"{NET}.{n + 1}")) for n in (0, 1)]


first = step(0)
first[0].until(lambda: events(first, "snapshot_committed")) or void("no commit")
[it.stop() for it in first]
shutil.rmtree(first[1].dir)
second = step(1, "" if CONTROL else "--wait 3s")
go(*range(10))
code = second[1].wait(60)

code == 0 and held("the node has joined")
(broken if code == 69 else void)(f"exit {code}: {second[1].said().strip().splitlines()[-1]}")
