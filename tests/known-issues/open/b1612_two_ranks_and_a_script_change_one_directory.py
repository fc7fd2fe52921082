#!/usr/bin/env python3
"""B1612: redone work sees another time for a directory that a script and two of the job's processes change.

Rank 0 asks twice whether the directory has changed. A script makes and removes a name there in between.

`control`: no node is lost.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

MODEL = """
at("saved"); write(f"box/{world.rank}", "1"); world.Barrier()
if world.rank == 0:
    seen = os.stat("box").st_mtime_ns; at("one")
    say(os.stat("box").st_mtime_ns != seen); at("two")
"""
scene = Scene(MODEL, "mkdir box", on_all=True)
scene.save()
scene.step("saved", "one"), scene.script("sleep 0.05; touch box/flag; rm box/flag"), scene.step("one", "two")
CONTROL or scene.lose()
scene.right_or_stopped("True")
