#!/usr/bin/env python3
"""B1951: what a script writes to a waiting delivery after a restore must not vanish (P20).

The model has read `in` before the snapshot, and removes it after. Item 2 is delivered, and a node is lost. After the restore the script
adds to (`append`) or corrects (`rewrite`) its delivery. The model is past the removal in every plain run.

`control`: no node is lost.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene, form

APPENDS = form("append", "rewrite") == "append"
scene = Scene('say(read("in")); at("saved"); os.remove("in"); at("emptied"); say(exists("in") and read("in"))', "echo 1 >in")
scene.save(), scene.step("saved", "emptied")
scene.script("echo 2 >next; mv next in")
CONTROL or scene.lose()
scene.script("echo 3 >>in" if APPENDS else "echo 3 >in")
scene.right_or_stopped("1 2,3" if APPENDS else "1 3")
