#!/usr/bin/env python3
"""B990: in a directory that the job has made, a script's file passes for the job's own if the job has used that name.

The model makes and removes `in/flag`, and then finds none. A script that has seen that makes one, when the redone work has just removed its own.

`control`: no node is lost.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

MODEL = """
at("saved"); os.mkdir("in"); os.mkdir("in/flag"); os.rmdir("in/flag"); at("cleared")
say(exists("in/flag")); at("looked")
"""
scene = Scene(MODEL)
scene.save()
scene.go("saved"), scene.step("cleared", "looked")
if CONTROL or (scene.lose() and scene.redo("saved", "cleared")):
    scene.script("mkdir in/flag")
scene.right_or_stopped("False")
