#!/usr/bin/env python3
"""B1613: a log of reads that is emptied between two losses stops the run.

`control`: no node is lost.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

scene = Scene(
    """
    at("saved"); say(read("forcing")); at("one"); at("two")""",
    "echo 1 >forcing",
)
scene.save()
scene.step("saved", "one")
scene.script("echo 2 >next; mv next forcing")
scene.step("one", "two")
CONTROL or (scene.lose(), scene.script("truncate -s 0 .cutline-*/lost/*/reads.0"), scene.job.stop(), scene.again())
scene.right_or_stopped("1")
