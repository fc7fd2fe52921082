#!/usr/bin/env python3
"""B1665: a job that is alone links a file from one `--local` directory into another, and writes on. One loss ends the run.

`control`: a single `--local` holds both.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene, broken

MODEL = """
at("saved")
write("a/x", "1 "), os.link("a/x", "b/x"), write("a/x", "2 ", "a")
at("written")
say(read("b/x"))
"""
scene = Scene(MODEL, "mkdir a b", "--local ." if CONTROL else "--local a --local b")
scene.save()
scene.step("saved", "written")
os.kill(scene.job.rank(0)["pid"], signal.SIGKILL)
is_stuck = lambda: "cannot be cleaned" in scene.job.said()
scene.job.until(lambda: scene.job.events("restore_finished") or is_stuck())
is_stuck() and broken(f"every machine is left out: {scene.last_words()}")
scene.goes_on("1,2")
