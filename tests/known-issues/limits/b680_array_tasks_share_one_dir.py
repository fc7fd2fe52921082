#!/usr/bin/env python3
"""B680: a task of a job array that returns 0 has done its own work.

Task 1 is killed after a commit. Task 2 is given the same --dir, resumes task 1, and returns 0.

`control`: task 1 ends before task 2 begins.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

command = model('int task = atoi(getenv("SLURM_ARRAY_TASK_ID")); stage(1); append("done", task);')
cwd, home = fresh(), fresh()
task = lambda n: Job(f"--interval off --exclude {CUES}", command, cwd, home, env=dict(os.environ, SLURM_ARRAY_TASK_ID=str(n)))
job = task(1)
reach(job, 1)
snapshot(job)
finish(job) if CONTROL else job.stop()
[code] = finish(job := task(2))

code == 0 or held(f"task 2 has stopped with {code}: {job.said()[-300:]}")
done = (cwd / "done").read_text().split()
held("task 2 has done its work") if "2" in done else broken(f"task 2 returns 0, and only tasks {done} are done")
