#!/usr/bin/env python3
"""B1734: a job whose inputs come under names of their own goes on after a loss (P14).

The model makes its cycle's directory, waits for obs.1 there, reads it and removes it. The stager delivers whenever that directory appears.

`control`: no node is lost.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

scene = Scene("""
    at("saved"); os.mkdir("cycle1"); looks = 0
    while not exists("cycle1/obs.1"):
        looks += 1
        looks in (3, 9) and at(looks)
    say(read("cycle1/obs.1")); os.remove("cycle1/obs.1"); at("lost")""")


def deliver(looks):
    if scene.redo("saved", looks):
        scene.script("echo 7 >next; mv next cycle1/obs.1"), scene.go(looks)


scene.save(), deliver(3), scene.reach("lost")
CONTROL or (scene.lose(), scene.go(3), deliver(9))
scene.goes_on("7")
