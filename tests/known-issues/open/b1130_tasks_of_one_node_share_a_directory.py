#!/usr/bin/env python3
"""B1130; Q67: the tasks of an array are separate jobs.

Two tasks of one node each run side by side, each in its own --wdir, and the second returns 2. PBS is imitated by its variables.

`control`: each has a --dir.
"""

import atexit
import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import CUTLINE, broken, fresh, held, void
from stages import CONTROL, CUES, go, model

command, cwd = model('append("log", 1); stage(1);'), fresh()
(cwd / "nodes").write_text("localhost\n")


def start(number):
    (cwd / number).mkdir()
    options = f"--exclude {CUES} --wdir {number}" + f" --dir .cutline{number}" * CONTROL
    env = dict(os.environ, PBS_NODEFILE=f"{cwd}/nodes", PBS_ARRAY_INDEX=number)
    task = subprocess.Popen([CUTLINE, "run", *f"{options} {command}".split()], cwd=cwd, env=env)
    atexit.register(task.kill)
    while task.poll() is None and not (cwd / number / "log").exists():
        time.sleep(0.05)
    return task


tasks = [start("1"), start("2")]
go(1, 9)
codes = [it.wait() for it in tasks]
if codes == [0, 0]:
    held("both tasks ran")
(broken if codes == [0, 2] else void)(f"the tasks returned {codes}")
