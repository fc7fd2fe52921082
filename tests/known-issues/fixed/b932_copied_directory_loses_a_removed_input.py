#!/usr/bin/env python3
"""B932; P12, P18: a job resumes in a copy of its own directory.

After a snapshot the model renames an input in a `--local` directory. The job is killed, and the directory is replaced by its `cp -a`.
The rollback does not bring the input back, so the first node is left out. So is the spare, and the run stops with 65.

`control`: the directory is not copied.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

disk = fresh()
(disk / "staged").write_text("7\n")
command = model(f'stage(1); int code = rename("{disk}/staged", "{disk}/input"); stage(2); append("result", code);')
options = f"--local-nodes 1 --spares 1 --local {disk} --interval off --exclude {CUES}"
job = Job(options, command)
reach(job, 1)
snapshot(job)
go(1)
reach(job, 2)
job.stop()
CONTROL or subprocess.check_call(f"cp -a {disk} {disk}.copy && rm -r {disk} && mv {disk}.copy {disk}", shell=True)
job = Job(options, command, job.cwd, job.home)
[code] = finish(job)

if code == 0 and ((job.cwd / "result").read_text() != "0\n" or not (disk / "input").exists()):
    broken(f"exit 0; rename has returned {(job.cwd / 'result').read_text().strip()}, and the directory has {os.listdir(disk)}")
held("exit 0") if code == 0 else (broken if code == 65 else void)(f"exit {code}: {job.said()[-300:]}")
