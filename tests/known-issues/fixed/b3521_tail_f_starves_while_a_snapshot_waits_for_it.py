#!/usr/bin/env python3
"""B3521. A script waits for a line by `tail -f run.log | grep -q`, and the model waits for the script. No fault.
`control`: --interval off. `timeouts`: waits 150 s."""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import sys
import time

from rig import *

CONTROL = "control" in sys.argv[1:]
def start(options, model, cwd=None, home=None, log="run.log", mode="wb", ranks=2, **files):
    cwd = cwd or fresh()
    for name, text in dict(files, model=model).items():
        (cwd / name).exists() or (cwd / name).write_text(text)
    return Job(f"--local-nodes 2 {options}", f"-n {ranks} sh model", cwd, home, stdout=(cwd / log).open(mode))
text = lambda job, name: (job.cwd / name).read_text() if (job.cwd / name).exists() else ""
ONLY_0 = "[ $OMPI_COMM_WORLD_RANK = 0 ] || exit 0\n"

MODEL = ONLY_0 + "echo start; sleep 5; echo spin-up done; until [ -e staged ]; do sleep .1; done; echo end\n"
job = start(f"--interval {'off' if CONTROL else '2s'} --beside 'sh stage'", MODEL, stage="(tail -n +1 -f run.log &) | grep -q 'spin-up done'; touch staged\n".replace("(tail -n +1 -f run.log &)", "tail -n +1 -f run.log") .replace("grep -q 'spin-up done'; touch staged", "{ grep -q 'spin-up done'; touch staged; }"))
job.until(lambda: "spin-up done" in text(job, "run.log"), 30) or void(job.said())
began = time.time()
found = job.until(lambda: (job.cwd / "staged").exists(), 150 if "timeouts" in sys.argv else 40)
took = time.time() - began
print("\n".join(it[:230] for it in job.said().splitlines() if "older than" not in it))
held(f"the script answered after {took:.1f} s") if found and took < 3 else broken(f"{took:.0f} s after the line was in run.log, the script has {'answered' if found else 'not seen it'}")
