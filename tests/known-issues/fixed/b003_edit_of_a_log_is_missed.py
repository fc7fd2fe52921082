#!/usr/bin/env python3
"""B3: a script's edit of a log that is being made again must be noticed.

The model appends the records a and b to its log, and at the very end sets a mark in the first. A script that has seen both converts
the log in place, here to capitals. A node is lost first, so the script meets only a. The log ends half converted, which no plain run gives.
A rollback that sets the edit aside and makes the model's own file again holds too.

`control`: no node is lost.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

scene = Scene("""
    write("log", "0\\n", "a"); at("saved")
    write("log", "-a\\n", "a"); at("half")
    write("log", "-b\\n", "a"); at("whole")
    os.pwrite(os.open("log", os.O_WRONLY), b"+", 2)
""")
scene.save()
scene.go("saved"), scene.step("half", "whole")
if CONTROL or (scene.lose() and scene.redo("saved", "half")):
    time.sleep(0.1), scene.script("tr a-z A-Z <log 1<>log")
scene.right_or_stopped("0 +A -B", "0 +a -b", found=lambda: " ".join((scene.cwd / "log").read_text().split()))
