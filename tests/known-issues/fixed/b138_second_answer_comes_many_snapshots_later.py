#!/usr/bin/env python3
"""B138: a slow script's second answer to a repeated request does not pass for the answer to the next.

The model goes on making files while it waits, and three snapshots come between the two answers.

`control`: no node is lost, so no request is repeated.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

MODEL = """
at("saved")
for request in "12":
    write("request", request); at(f"asked{request}")
    for step in range(99999):
        if exists("answer"): break
        write(f"out{request}", str(step)); open(f"{CUES}/at.waits{request}", "w").close(); time.sleep(0.02)
    say(read("answer")); os.remove("answer")
"""
scene = Scene(MODEL)
scene.save()
scene.step("saved", "asked1")
CONTROL or (scene.lose() and scene.redo("saved", "asked1"))
scene.step("asked1", "waits1")
scene.script("echo 1 >next; mv next answer")
scene.step("asked2", "waits2")
for _ in range(3):
    scene.snapshot(), scene.reach("waits2"), scene.reach("waits2"), scene.reach("waits2")
scene.script(f"echo {2 if CONTROL else 1} >next; mv next answer")
scene.right_or_stopped("1 2")
