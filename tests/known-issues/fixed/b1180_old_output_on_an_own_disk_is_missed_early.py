#!/usr/bin/env python3
"""B1180: a script's change to old output does not pass for the job's, also on a machine's own disk.

At each of two steps the model looks for an output that has been committed. A script that has seen step 1 compresses it. Then the rank is killed.
Every plain run gives "True False".

`control`: the working directory is shared.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import fresh
from scene import CONTROL, Scene

cwd = fresh()
scene = Scene(
    'write("old", "1"); at("saved"); say(exists("old")); at("one"); say(exists("old")); at("two")',
    options=f"{'--shared' if CONTROL else '--local'} {cwd} --if-taken redo",
    cwd=cwd,
)
scene.save()
scene.step("saved", "one")
scene.script("gzip old")
scene.step("one", "two")
scene.hold_all()
restores = len(scene.job.events("restore_finished"))
os.kill(scene.job.rank(0)["pid"], signal.SIGKILL)
scene.job.until(lambda: scene.job.events("restore_finished")[restores:])
scene.right_or_stopped("True False")
