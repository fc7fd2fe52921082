#!/usr/bin/env python3
"""B912; P19: exit code 0 means that the program ran to its end, on the inputs that the user thinks it had.

`srun -n 2 sh -c 'exec cutline run -n 2 ./model < in$SLURM_PROCID'` on one node. The second member never runs, and returns 0.
Slurm is imitated by its variables.

`variable`: the members differ in a variable. `late`: in their directories, and the second starts when the first has ended.
`control`: in their directories, and they start together.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

cwd, form = fresh(), "".join(sys.argv[1:])
command = model('int n; sscanf(getenv("MEMBER") ?: "0", "%d", &n); scanf("%d", &n); append("log", n); stage(1);')
slurm = dict(os.environ, SLURM_STEP_NODELIST="localhost", SLURMD_NODENAME="localhost", SLURM_JOB_ID=str(os.getpid()), SLURM_STEP_ID="0")


def task(n):
    (cwd / f"in{n}").write_text(n)
    before = {"": f"exec < in{n}", "variable": f"export MEMBER={n}"}.get(form, f"mkdir m{n}; cd m{n}; export MEMBER={n}")
    line = f"export SLURM_TASK_PID=$$; {before}; exec {CUTLINE} run --interval off --exclude {CUES} {command}"
    process = subprocess.Popen(["sh", "-c", line], cwd=cwd, stdin=subprocess.DEVNULL, env=dict(slurm, SLURM_PROCID=n, SLURM_LOCALID=n))
    atexit.register(process.kill)
    return process


first = task("0")
if form == "late":
    go(*range(10))
    first.wait(60)
code = task("1").wait(90)
go(*range(10))
first.wait(60) == 0 or void("the first member has failed")
members = [it.read_text().strip() for it in cwd.rglob("log")]

(held if code or "1" in members else broken)(f"the second task returns {code}, and the members that have run are {members}")
