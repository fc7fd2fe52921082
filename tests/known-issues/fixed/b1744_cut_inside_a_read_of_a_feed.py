#!/usr/bin/env python3
"""B1744: redone work finds the end of an appended input where the lost work did (Q88), and recovery needs nobody (P14).

The model follows a feed by plain `read`. A snapshot is taken, a script appends one record, and a node is lost. Up to eight jobs are tried.

`control`: the model computes while the snapshot is taken.
"""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import held
from scene import CONTROL, Scene

MODEL = """
feed = os.open("feed", os.O_RDONLY)
at("saved")
while not (record := os.read(feed, 100)): pass
say(record.decode()), at("lost")
"""
for _ in range(8):
    scene = Scene(MODEL, ": >feed")
    scene.reach("saved"), CONTROL or scene.go("saved"), time.sleep(0.1), scene.snapshot(), scene.go("saved")
    time.sleep(0.1), scene.script("echo 1 >>feed"), scene.reach("lost"), scene.lose()
    if (scene.finish(), scene.result()) != (0, "1"):
        scene.goes_on("1")
held("eight jobs have ended rightly")
