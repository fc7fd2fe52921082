#!/usr/bin/env python3
"""B138: a job that is fed through one name must survive a loss by itself.

At each step the model reads and removes `forcing`, and writes a history file. A script delivers the next forcing when the name is empty, each once.
A node is lost after step 1, with no delivery waiting. The next ones come while the lost history file is being made again.

`control`: no node is lost.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

scene = Scene(
    """
    at("saved")
    for step in "123":
        while not exists("forcing"): time.sleep(0.02)
        value = read("forcing"); os.unlink("forcing")
        write(f"hist.{step}", value); say(value); at(step)
""",
    "echo 1 >forcing",
)
scene.save()
scene.step("saved", "1")
if CONTROL or (scene.lose() and scene.redo("saved", "1")):
    for done, step in ["12", "23"]:
        scene.go(done), time.sleep(0.3), scene.script(f"echo {step} >next; mv next forcing")
        if not scene.comes_to(step):
            break
code = scene.finish()
scene.judge(code, ["1 2 3"])
