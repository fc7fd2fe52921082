#!/usr/bin/env python3
"""B3520. Rank 0 ends with `grep WARNING run.log`, as a summary. No fault. `control`: the summary goes to a file."""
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

job = start("", ONLY_0 + "echo day 1; echo WARNING: too cold; echo day 2; sleep 1\ngrep WARNING run.log" + " >summary" * CONTROL)
code = job.wait(20)
lines = text(job, "run.log").count("\n")
held(f"ended with 0 and {lines} lines") if code == 0 and lines < 20 else broken(f"exit code {code} after 20 s, and run.log has {lines} lines")
