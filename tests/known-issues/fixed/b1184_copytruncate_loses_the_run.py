#!/usr/bin/env python3
"""The rotation of a log must not cost the run. docs/reference/files.md admits this stop, and no list of bugs has it.

The model has its log open without `O_APPEND`, as every Fortran unit is. After a commit the log is rotated with `cp` and a truncation, as
logrotate's `copytruncate` does it. Later a node is lost. The run must be able to end, if need be under an option that its message names.

`control`: the log is not rotated.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import fresh
from scene import CONTROL, Scene

scene = Scene("""
    fd = os.open("log", os.O_RDWR | os.O_CREAT)
    os.write(fd, b"step 1\\n"); say(1); at("saved")
    os.write(fd, b"step 2\\n"); say(2); at("two")
""")
scene.save()
time.sleep(1)
CONTROL or scene.script(f"cp log {fresh()}/log.1; : >log")
scene.step("saved", "two")
scene.lose()
for _ in range(2):
    if scene.finish() == 65:
        cures = {"--if-taken redo": "", "--resume": "", "--exclude": scene.cwd / "log"}
        scene.options += "".join(
            f" {it} {value}"
            for it, value in cures.items()
            if it in scene.job.said() and f"{it} {value}" not in scene.options
        )
        scene.again()
scene.goes_on("1 2")
