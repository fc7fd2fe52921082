#!/usr/bin/env python3
"""B1104: going back either works, or is refused while the newest commit is still usable.

Between two commits the model writes a file. A script takes it, and the user goes back to the first commit.
If that stops, the command without `--from` must still bring the job to its end.

`control`: the user does not go back.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import fresh, void
from scene import CONTROL, Scene

scene = Scene('at("saved"); write("history", "1"); say(1); at("newest")', options=f"--keep 2 --archive {fresh()}")
older = scene.save()
scene.step("saved", "newest")
scene.script("gzip history")
scene.job.ask("suspend")
scene.job.wait(30) == 75 or void(f"no suspension: {scene.last_words()}")
scene.again("" if CONTROL else f"--from {older}")
if scene.finish() != 0:
    scene.again("--resume")
scene.goes_on("1")
