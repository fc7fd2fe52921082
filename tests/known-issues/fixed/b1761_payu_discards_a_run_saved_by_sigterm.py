#!/usr/bin/env python3
"""B1761: under payu, a run that was suspended by SIGTERM to its batch job resumes.

payu is imitated: each submission sweeps the work directory, makes it again, and calls payu-mpirun.

`control`: only cutline gets the signal, and not the recipe's shell.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import CUTLINE, broken, fresh, held, void
from stages import CONTROL, CUES, go, model

control, work = fresh(), fresh() / "experiment"
recipe = next(Path(CUTLINE).resolve().parent.parent.rglob("payu-mpirun"), None)
recipe = recipe or Path(__file__).resolve().parents[3] / "examples/payu/payu-mpirun"
command = model(f'append("{CUES}/starts", 1); append("history", 1); stage(1); append("history", 2);')
os.environ["PATH"] = f"{Path(CUTLINE).parent}:{os.environ['PATH']}"


def submit():
    script = f"""rm -rf {work}; mkdir {work}; ln -sfn {work} work
        exec sh {recipe} --interval off --timeout 60 --exclude {CUES} -wdir {work} {command}"""
    streams = {"stdin": subprocess.DEVNULL, "stderr": subprocess.PIPE, "text": True}
    return subprocess.Popen(script, shell=True, cwd=control, start_new_session=True, **streams)


job = submit()
while not (CUES / "at1").exists():
    job.poll() is None or void(job.stderr.read())
    time.sleep(0.05)
if CONTROL:
    os.kill(int(subprocess.check_output(["pgrep", "-P", str(job.pid)])), signal.SIGTERM)
else:
    os.killpg(job.pid, signal.SIGTERM)
"cutline: suspended" in (said := job.communicate()[1]) or void(f"no suspension: {said}")
go(*range(10))
job = submit()
said, starts = job.communicate()[1], len((CUES / "starts").read_text().split())
if (job.returncode, starts) == (0, 1):
    held("the run has resumed")
broken(f"it was called suspended, but the model has begun {starts} times; exit {job.returncode}, and cutline says {said!r}")
