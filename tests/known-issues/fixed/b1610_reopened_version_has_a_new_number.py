#!/usr/bin/env python3
"""B1610: a version that the model has seen before the snapshot keeps its inode number when the model opens it again.

`control`: no node is lost.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

scene = Scene(
    """
    seen = os.stat("settings").st_ino; at("saved")
    say(os.stat("settings").st_ino == seen); read("settings"); at("one"); at("two")""",
    "echo 1 >settings",
)
scene.save()
scene.step("saved", "one")
scene.script("echo 22 >next; mv next settings")
scene.step("one", "two")
CONTROL or scene.lose()
scene.right_or_stopped("True")
