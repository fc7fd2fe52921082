#!/usr/bin/env python3
"""B1973: a delivery that the lost work has read, changed and removed must not be skipped (P20).

After the snapshot the model appends to item 1 and removes it, and does the same with item 2. Item 3 is delivered, and a node is lost.

`control`: no node is lost.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

MODEL = """
at("saved")
for cue in "ab": say(exists("in") and read("in")), write("in", "x", "a"), os.remove("in"), at(cue)
say(exists("in") and read("in"))"""
scene = Scene(MODEL, "echo 1 >in")
scene.save(), scene.step("saved", "a")
scene.script("echo 2 >next; mv next in"), scene.step("a", "b")
scene.script("echo 3 >next; mv next in")
CONTROL or scene.lose()
scene.right_or_stopped("1 2 3")
