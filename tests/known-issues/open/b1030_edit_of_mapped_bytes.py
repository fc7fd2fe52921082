#!/usr/bin/env python3
"""B1030: a script's correction must not be undone, also in a file that the model has mapped for writing.

A script that has seen step 1 corrects one byte in place, and a node is lost. Every plain run gives "1 2".

`control`: no node is lost.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

scene = Scene("""
    write("params", "1"); view = mmap.mmap(os.open("params", os.O_RDWR), 1)
    at("saved"); view[:1] = b"1"; say(view[:1].decode()); at("one"); say(view[:1].decode()); at("two")
""")
scene.save()
scene.step("saved", "one")
scene.script("printf 2 1<>params")
scene.step("one", "two")
CONTROL or scene.lose()
scene.right_or_stopped("1 2")
