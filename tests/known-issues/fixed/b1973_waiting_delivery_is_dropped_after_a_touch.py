#!/usr/bin/env python3
"""B1973: a delivery that is waiting at a loss must reach the model (P20).

After the snapshot the model touches `in` (`touch`), appends to it (`append`) or sets its mode (`chmod`), and removes it. Item 2 is delivered,
and a node is lost. In `plain` the model only removes it.

`control`: no node is lost.
"""
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene, form

DEEDS = {"touch": 'os.utime("in")', "append": 'write("in", "x", "a")', "chmod": 'os.chmod("in", 0o600)', "plain": "pass"}
MODEL = f'say(read("in")); at("saved"); {DEEDS[form(*DEEDS)]}; os.remove("in"); at("emptied"); say(exists("in") and read("in"))'
scene = Scene(MODEL, "echo 1 >in")
scene.save(), scene.step("saved", "emptied")
scene.script("echo 2 >next; mv next in")
CONTROL or scene.lose()
scene.finish()
print(sorted(os.listdir(scene.cwd)), [it["message"] for it in scene.job.events("warning")])
scene.right_or_stopped("1 2")
