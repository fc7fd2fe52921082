#!/usr/bin/env python3
"""B1665: a job that is alone moves an older file into another `--local` directory by link and unlink, and appends to it. A rank is killed.

`control`: it copies the file.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene, broken

MODEL = f"""
write("a/x", "1 "); at("saved")
write("b/x", "1 ") if {CONTROL} else os.link("a/x", "b/x")
os.unlink("a/x"); write("b/x", "2", "a")
at("written"); say(read("b/x"))
"""
scene = Scene(MODEL, "mkdir a b", "--local a --local b")
scene.save()
scene.step("saved", "written")
os.kill(scene.job.rank(0)["pid"], signal.SIGKILL)
scene.job.until(lambda: scene.job.events("restore_finished") or "cannot be cleaned" in scene.job.said())
"cannot be cleaned" in scene.job.said() and broken(f"every machine is left out: {scene.last_words()}")
scene.goes_on("1,2")
