#!/usr/bin/env python3
"""B1800: redone work must not miss an edit of an open input that the lost work has read.

A script edits the input in place, and the model reads that. The script then moves a copy of the first version back, and a node is lost.

`control`: no node is lost.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

MODEL = """
table = os.open("table", os.O_RDONLY); at("saved")
say(os.pread(table, 9, 0).decode()); at("one")
say(os.pread(table, 9, 0).decode()); at("two")
"""
scene = Scene(MODEL, "printf 1 >table; cp -p table backup")
scene.save()
scene.step("saved", "one")
scene.script("printf 2 1<>table")
scene.step("one", "two")
scene.script("mv backup table")
CONTROL or scene.lose()
scene.right_or_stopped("1 2")
