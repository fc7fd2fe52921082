#!/usr/bin/env python3
"""B1931; Q8, P12: the same command resumes a suspended job, or stops.

An array's task with a --wdir is suspended, and the directory from which it was submitted is renamed. PBS is imitated by its variables.

`control`: it keeps its name. `link`: instead the --wdir is a link, whose target is moved.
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

command, top = model('append("log", 1); stage(1); append("log", 2);'), fresh()
(top / "nodes").write_text("localhost\n")
cwd, is_link = top / "case", "link" in sys.argv
cwd.mkdir()
((top / "old").mkdir(), (cwd / "1").symlink_to(top / "old")) if is_link else (cwd / "1").mkdir()
env = dict(os.environ, PBS_NODEFILE=f"{top}/nodes", PBS_ARRAY_INDEX="1")
line = [CUTLINE, *f"run --exclude {CUES} --wdir 1 {command}".split()]
task = subprocess.Popen(line, cwd=cwd, env=env, stdin=subprocess.DEVNULL)
atexit.register(task.kill)
while task.poll() is None and not (CUES / "at1").exists():
    time.sleep(0.05)
subprocess.call([CUTLINE, "suspend"], cwd=cwd, env=env)
task.wait(30) == 75 or void("it was not suspended")
if is_link:
    (cwd / "1").unlink(), (cwd / "1").symlink_to((top / "old").rename(top / "new"))
elif not CONTROL:
    cwd = cwd.rename(top / "case-2027")
go(1, 9)
code = subprocess.call(line, cwd=cwd, env=env, stdin=subprocess.DEVNULL, timeout=60)
log = (cwd / "1/log").read_text().split()
(broken if code == 0 and log != ["1", "2"] else held)(f"exit {code}, and the log has {log}")
