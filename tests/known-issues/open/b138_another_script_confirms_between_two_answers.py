#!/usr/bin/env python3
"""B138: a script's second answer to a repeated request passes for the answer to the next, if any script has heard of a commit in between.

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
scene.snapshot(), scene.job.ask("files", "--settled")
scene.script(f"echo {2 if CONTROL else 1} >next; mv next answer")
scene.right_or_stopped("1 2")
