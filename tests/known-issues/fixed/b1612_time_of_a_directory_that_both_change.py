#!/usr/bin/env python3
"""B1612: a directory's time does not show a script's delivery early, although the job has made a name there too.

`control`: no node is lost.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

scene = Scene(
    """
    seen = os.stat("box").st_mtime_ns; at("saved")
    say(os.stat("box").st_mtime_ns == seen); at("one"); write("box/own", "1"); at("two")""",
    "mkdir box",
)
scene.save()
scene.step("saved", "one")
scene.script("touch box/delivery")
scene.step("one", "two")
CONTROL or scene.lose()
scene.right_or_stopped("True")
