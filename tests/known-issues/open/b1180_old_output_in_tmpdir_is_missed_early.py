#!/usr/bin/env python3
"""B1180: after a new command, a script's removal of old output in $TMPDIR passes for the job's own, and is seen too early.

At each of two steps the model looks for a committed file. A script that has seen step 1 removes it. Then the job is killed and resumed.

`control`: it is not killed.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import fresh
from scene import CONTROL, Scene

scratch = fresh()
MODEL = f"""
old = "{scratch}/old"; write(old, "1"); at("saved")
say(exists(old)); at("one"); say(exists(old)); at("two")
"""
scene = Scene(MODEL, nodes="", env=dict(os.environ, TMPDIR=str(scratch)))
scene.save()
scene.step("saved", "one"), scene.script(f"rm {scratch}/old"), scene.step("one", "two")
if not CONTROL:
    scene.hold_all(), scene.job.stop(), scene.again()
scene.right_or_stopped("True False")
