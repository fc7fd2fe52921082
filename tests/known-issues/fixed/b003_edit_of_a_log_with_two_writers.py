#!/usr/bin/env python3
"""B3: a script's edit of a log that is being made again must be noticed, also on a file server.

Both ranks append the records a and b. A script that has seen them all converts the log in place, here to capitals. A node is lost first, so the script
meets only the first two. The log ends half converted, which no plain run gives.

`control`: no node is lost.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene, file_server

MODEL = """
def add(text):
    for rank in range(2):
        if rank == world.rank: write("log", text, "a")
        world.Barrier()
add("0 "); at("saved"); add("a "); at("half"); add("b "); at("whole")
"""
cwd = file_server()
scene = Scene(MODEL, options=f"--shared {cwd}", cwd=cwd, on_all=True)
scene.save()
scene.go("saved"), scene.step("half", "whole")
if CONTROL or (scene.lose() and scene.redo("saved", "half")):
    scene.script("tr a-z A-Z <log 1<>log")
scene.right_or_stopped("0 0 A A B B ", "0 0 a a b b ", found=(cwd / "log").read_text)
