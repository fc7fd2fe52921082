#!/usr/bin/env python3
"""B21: redone work does not read another version of a file in /etc, although the power was cut. This case has an /etc/opt of its own.

`control`: the power stays on, and the job is not restored.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Disk, Scene, shell

disk = Disk()
shell("mount -t tmpfs none /etc/opt; echo 280 >/etc/opt/co2")
scene = Scene('at("saved"); say(read("/etc/opt/co2")); at("used")', cwd=disk.run)
scene.save()
scene.step("saved", "used")
scene.script("echo 1120 >/etc/opt/co2")
if not CONTROL:
    scene.hold_all(), scene.job.stop(), disk.cut_power(), scene.again()
scene.right_or_stopped("280")
