#!/usr/bin/env python3
"""B835: redone work gets the old version of a small input that it had closed, also after a power cut. If the
run has to stop for it, it goes on once that version is back.

The model opens its forcing, looks for many new paths, and closes it. The power is cut at once, and a script copies the next month's over it.

`control`: the job is only killed.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Disk, Scene, fresh

MODEL = """
at("saved")
with open("forcing") as file:
    month = file.read()
    for n in range(300): exists(f"optional.{n}")
at("closed"); say(month)
"""
disk = Disk()
scene = Scene(MODEL, "echo 1 >forcing; cp -p forcing original; sync -f .", f"--archive {fresh()}", disk.run)
scene.save()
scene.step("saved", "closed")
scene.job.stop()
CONTROL or disk.cut_power()
scene.script("echo 2 >forcing")
scene.again("--resume")
if scene.finish() == 65 and not CONTROL and "put that version back (with cp -p)" in scene.job.said():
    scene.script("cp -p original forcing")
    scene.again("--resume")
scene.goes_on("1")
