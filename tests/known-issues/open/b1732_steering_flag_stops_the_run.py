#!/usr/bin/env python3
"""B1732: a model that is steered by a flag goes on after a loss (P14).

The model writes a file at each step, never waits, and removes `DUMP` if that is there. A node is lost before any outsider has acted. The user
touches `DUMP` once before the next commit, and once more two commits later.

`redo`: with `--if-taken redo` and a flag that is not empty, it does go on.
`control`: no node is lost.
"""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

IS_REDO = "redo" in sys.argv
FLAG = "echo 1 >DUMP" if IS_REDO else "touch DUMP"
scene = Scene("""
    at("saved"); step = dumps = 0
    while dumps < 2:
        step += 1; write(f"out.{step}", "x"); time.sleep(0.05)
        if exists("DUMP"): os.remove("DUMP"); dumps += 1; say(dumps)""", options="--if-taken redo" if IS_REDO else "")
scene.save(), scene.go("saved"), time.sleep(1)
CONTROL or scene.lose()
scene.go("saved"), time.sleep(3), scene.script(FLAG)
scene.job.until(scene.result)
scene.snapshot(), scene.snapshot(), time.sleep(1)
scene.script(FLAG)
scene.goes_on("1 2")
