#!/usr/bin/env python3
"""B1030: a script's correction must not be undone, also in a file that the model has mapped for writing.

A script that has seen step 1 corrects one byte in place, and a node is lost. Every plain run gives "1 2".

`stores`: the model only stores to the file. The loss comes when its node has had the time to notice the edit.
`writes`: the model also writes to it by a call.
`control`: no node is lost.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import matching
from scene import CONTROL, Scene, form

WRITES = form("stores", "writes") == "writes"
scene = Scene(f"""
    write("params", "1"); view = mmap.mmap(os.open("params", os.O_RDWR), 1)
    at("saved"); {WRITES} and write("params", "1", "r+")
    view[:1] = b"1"; say(view[:1].decode()); at("one"); say(view[:1].decode()); at("two")
""")
scene.save()
scene.step("saved", "one")
scene.script("printf 2 1<>params")
scene.step("one", "two")
scene.job.until(lambda: matching(scene.cwd, ".cutline-*/epoch.*/*/*.broken.*"), 10)
CONTROL or scene.lose()
scene.right_or_stopped("1 2")
