#!/usr/bin/env python3
"""B833: a job that is fed through one name survives a loss while the next delivery is waiting.

The model takes each item by renaming it. The second is waiting when a node is lost.

`control`: no node is lost.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

scene = Scene(
    """
    for step in "saved", "lost":
        at(step); os.rename("item", step); say(read(step))""",
    "echo 1 >item",
    "--if-taken redo",
)
scene.save(), scene.step("saved", "lost")
scene.script("echo 2 >next; mv next item")
CONTROL or scene.lose()
scene.goes_on("1 2")
