#!/usr/bin/env python3
"""B1911: a job that is alone, and only links a finished output into another `--local` directory, goes on after a loss.

The output is older than the snapshot. The model appends to it, closes it and links it. Then a rank is killed.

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
write("a/x", "2", "a")
write("b/x", "1 2") if {CONTROL} else os.link("a/x", "b/x")
at("linked"); say(read("b/x"))
"""
scene = Scene(MODEL, "mkdir a b", "--local a --local b")
scene.save()
scene.step("saved", "linked")
os.kill(scene.job.rank(0)["pid"], signal.SIGKILL)
scene.job.until(lambda: scene.job.events("restore_finished"), 30) or broken(f"exit {scene.job.wait(5)}: {scene.last_words()}")
scene.goes_on("1,2")
