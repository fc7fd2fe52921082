#!/usr/bin/env python3
"""B1735: redone work gets the input that the lost work had, and 0 means a plain run's result (P19).

The model stages its forcing with `cp -a`. Long after, somebody replaces the source. Then a node is lost. Every plain run gives 1.

`control`: no node is lost.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

scene = Scene(
    'at("saved"); os.system("cp -a forcing used"); say(read("used")); at("lost")', "echo 0 >used; echo 1 >forcing"
)
scene.save(), scene.step("saved", "lost")
scene.script("echo 22 >next; mv next forcing")
CONTROL or scene.lose()
scene.right_or_stopped("1")
