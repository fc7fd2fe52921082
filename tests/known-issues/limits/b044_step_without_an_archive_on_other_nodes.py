#!/usr/bin/env python3
"""B44; P14, P18: the same command resumes a job that was suspended.

A Slurm step with no archive and no time limit is let in with a warning, and suspended. The next step has other nodes, and stops
with 65. Slurm is imitated by its variables.

`control`: the job has an archive.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

command, cwd = model('append("log", 1); stage(1); append("log", 2);'), fresh()
options = f"--interval off --exclude {CUES} --shared {cwd}" + (f" --archive {fresh()}" if CONTROL else "")


def step(number, first):
    slurm = dict(os.environ, SLURM_STEP_NODELIST=f"{NET}.[{first}-{first + 1}]", SLURM_JOB_ID=str(os.getpid()), SLURM_STEP_ID=str(number))
    return [Job(options, command, cwd, env=dict(slurm, SLURMD_NODENAME=f"{NET}.{n}")) for n in (first, first + 1)]


first = step(0, 1)
first[0].until((CUES / "at1").exists)
if first[0].process.poll() == 2 and "--archive" in first[0].said():
    held("the step was refused at the start")
first[0].process.send_signal(signal.SIGUSR1)
[it.wait(60) for it in first] == [75, 75] or void(f"the step was not suspended: {first[0].said()[-300:]}")
second = step(1, 3)
codes = finish(*second)

if codes == [0, 0] and (cwd / "log").read_text() == "1\n2\n":
    held("the next step resumed the job")
(broken if {0, 65} & {*codes} else void)(f"exit {codes}: {second[0].said().strip().splitlines()[-1]}")
