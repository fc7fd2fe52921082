#!/usr/bin/env python3
"""B424: with `--if-taken redo`, a run goes on after a loss, also if a script has edited its output.

After a commit the model opens a large history file again, adds a record and closes it. The agent is to copy it, and is held up
until a script has edited it. Then that node is lost. If the old bytes are gone, the run stops, and `--exclude` accepts the edit.
The record must be there once.

`control`: nobody edits it.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

MODEL = """
write("history", "1"), os.truncate("history", 300 << 20); at("saved")
file = os.open("history", os.O_WRONLY); os.lseek(file, 0, 2); os.write(file, b"2"); os.close(file); at("closed")
say(open("history").read(1)), say(os.path.getsize("history") - (300 << 20))
"""
scene = Scene(MODEL, options="--if-taken redo")
scene.save()
node = scene.job.rank(0)["node"]
os.kill([it for it in scene.job.events("node_up") if it["node"] == node][-1]["pid"], signal.SIGSTOP)
scene.step("saved", "closed")
CONTROL or scene.script("printf 7 1<>history")
scene.lose()
if scene.finish() == 65 and not CONTROL and f"--exclude {scene.cwd}/history" in scene.job.said():
    scene.again("--exclude history")
scene.goes_on("7 1", "1 1")
