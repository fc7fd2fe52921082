#!/usr/bin/env python3
"""B1183: a removal that has failed because the directory was not empty fails again, although a script has emptied it since.

`control`: no node is lost.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

scene = Scene(
    """
    at("saved"); say(os.system("rmdir outbox") == 0); at("one"); at("two")""",
    "mkdir outbox; touch outbox/item",
)
scene.save()
scene.step("saved", "one")
scene.script("rm outbox/item")
scene.step("one", "two")
CONTROL or scene.lose()
scene.right_or_stopped("False")
