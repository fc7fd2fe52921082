#!/usr/bin/env python3
"""B1990: `--from` gives up no commit if the rollback of a directory that the nodes take for their own would then stop.

The model appends to a file between two commits, and the user then empties that file.

`control`: the user does not go back.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import broken, fresh, void
from scene import CONTROL, Scene

model = 'write("own/log", "1" * 99); at("saved"); write("own/log", "2", "a"); say(1); at("newest")'
scene = Scene(model, "mkdir own", f"--local own --keep 2 --wait 5s --archive {fresh()}")
older = scene.save()
scene.step("saved", "newest")
scene.job.ask("suspend")
scene.job.wait(30) == 75 or void(f"no suspension: {scene.last_words()}")
scene.script("echo 3 >own/log")
scene.again("" if CONTROL else f"--from {older}")
if scene.finish() != 0:
    "cannot go back" in scene.job.said() or broken(f"it has gone back and then stopped: {scene.last_words()}")
    scene.again()
scene.goes_on("1")
