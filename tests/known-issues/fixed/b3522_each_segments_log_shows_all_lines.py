#!/usr/bin/env python3
"""B3522. Each command has its own log, as with slurm-N.out. At its end the model sums `cat run.*.log`. One suspension, no fault.
`control`: both commands append to one log."""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import sys

from rig import *

CONTROL = "control" in sys.argv[1:]
def start(options, model, cwd=None, home=None, log="run.log", mode="wb", ranks=2, **files):
    cwd = cwd or fresh()
    for name, text in dict(files, model=model).items():
        (cwd / name).exists() or (cwd / name).write_text(text)
    return Job(f"--local-nodes 2 {options}", f"-n {ranks} sh model", cwd, home, stdout=(cwd / log).open(mode))
text = lambda job, name: (job.cwd / name).read_text() if (job.cwd / name).exists() else ""
ONLY_0 = "[ $OMPI_COMM_WORLD_RANK = 0 ] || exit 0\n"

gate = fresh()
MODEL = ONLY_0 + f"""echo rain 1; until [ -e {gate}/go ]; do sleep .1; done; echo rain 2; sleep 1
cat run.*.log | awk '{{ sum += $2 }} END {{ print sum }}' >total
"""
options = f"--interval off --exclude {gate}"
job = start(options, MODEL, log="run.1.log")
job.until(lambda: text(job, "run.1.log")) or void(job.said())
job.ask("suspend")
job.wait() == 75 or void(job.said())
(gate / "go").touch()
job = start(options, MODEL, job.cwd, job.home, log="run.1.log" if CONTROL else "run.2.log", mode="ab")
code = job.wait(60)
said = f"exit code {code}, total {text(job, 'total')!r}; the real logs: {text(job, 'run.1.log')!r} and {text(job, 'run.2.log')!r}"
wanted = 1 + 2
(held if code == 0 and text(job, "total") == f"{wanted}\n" else broken)(said)
