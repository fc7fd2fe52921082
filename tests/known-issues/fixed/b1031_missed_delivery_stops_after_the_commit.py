#!/usr/bin/env python3
"""B1031: a model that polls gets its delivery again, or stops before a commit has work that was done without it.

The model makes a directory, looks there three times for a script's file, and goes on. A snapshot is asked for after the redone looks.

`control`: no node is lost.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene, broken

scene = Scene("""
    def poll(): say(exists("d/answer") and not os.remove("d/answer"))
    at("saved"); os.mkdir("d"); poll(); poll()
    at("made"); poll(); at("lost")""")
scene.save()
scene.step("saved", "made")
scene.script("touch d/answer")
scene.step("made", "lost")
CONTROL or scene.lose()
scene.go("saved")
if scene.redo("made", "lost") and scene.try_snapshot() and scene.result() != "False False True":
    broken(f"a commit has the result {scene.result()!r}, and the job then ends with {scene.finish()}")
scene.right_or_stopped("False False True")
