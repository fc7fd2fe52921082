#!/usr/bin/env python3
"""B1, listed in the README and docs/limits.md; P19: some run under mpirun, with the same scripts, gives this result.

A script copies `history` away once it has seen `history.done`. A node is lost between its look and its copy, which then has half the file.

`control`: no node is lost.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import sys

from rig import fresh
from scene import CONTROL, Scene

copy = fresh() / "history"
scene = Scene("""
    write("history", "first,")
    at("saved")
    write("history", "second", "a")
    write("history.done", "")
    at("done")
""")
scene.save()
scene.step("saved", "done")
scene.script("test -e history.done")
if not CONTROL:
    scene.lose(), scene.reach("saved")
scene.script(f"cp history {copy}")
scene.right_or_stopped("first,second", found=copy.read_text)
