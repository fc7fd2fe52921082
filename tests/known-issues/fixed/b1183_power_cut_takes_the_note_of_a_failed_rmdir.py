#!/usr/bin/env python3
"""B1183: the removal of a directory that was not empty fails again in redone work, although the power was cut.

A script that has seen the failure empties the directory.

`control`: the power stays on, and the job is not restored.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Disk, Scene

MODEL = """
at("saved")
try: os.rmdir("in"); say("removed")
except OSError: say("kept")
at("tried")
"""
disk = Disk()
scene = Scene(MODEL, "mkdir in; touch in/a", cwd=disk.run)
scene.save()
scene.step("saved", "tried")
scene.script("rm in/a; sync in")
if not CONTROL:
    scene.hold_all(), scene.job.stop(), disk.cut_power(), scene.again()
scene.right_or_stopped("kept")
