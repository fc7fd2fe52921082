#!/usr/bin/env python3
"""B980: a job that lists a directory like `/tmp` must resume after a power cut.

At each step the model looks for some optional files, and lists that directory. The power is cut. The boot leaves one new name there,
and the same command is given.

`control`: no name is new.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import fresh
from scene import CONTROL, Disk, Scene

disk, tmp = Disk(), fresh()
scene = Scene(
    f"""
    at("saved")
    for step in range(3): [exists(f"optional.{{step}}.{{n}}") for n in range(40)], os.listdir("{tmp}")
    at("listed"); say(1)
""",
    cwd=disk.run,
)
scene.save()
scene.step("saved", "listed")
scene.job.stop(), disk.cut_power()
CONTROL or (tmp / "systemd-private-1").mkdir()
scene.again()
scene.goes_on("1")
