#!/usr/bin/env python3
"""B3: on FUSE, an edit of a log that is being made again must be noticed, even if the job soon gets beyond the lost work.

The model appends a, b, c and d, and never reads the log. A script that has seen a and b turns it into capitals, but meets only a.

`alone`: there is no script, and the job has to go on. `control`: no node is lost.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene, file_server, form

IS_ALONE = form("edit", "alone") == "alone"
MODEL = """
for record, cue in ("0", "saved"), ("a", "half"), ("b", "whole"), ("c", "beyond"), ("d", "last"):
    write("log", record, "a"); at(cue)
"""
cwd = file_server()
scene = Scene(MODEL, options=f"--shared {cwd}", cwd=cwd)
scene.save()
scene.go("saved"), scene.step("half", "whole")
if (CONTROL or (scene.lose() and scene.redo("saved", "half"))) and not IS_ALONE:
    scene.script("tr a-z A-Z <log 1<>log")
found = (cwd / "log").read_text
scene.goes_on("0abcd", found=found) if IS_ALONE else scene.right_or_stopped("0ABcd", found=found)
