#!/usr/bin/env python3
"""B1031: redone work finds what the lost work found, or the run stops.

The model makes a directory, and a script puts a file there. The model lists the directory and removes it.

`control`: no node is lost.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

scene = Scene("""
    at("saved"); os.mkdir("d")
    at("made"); say(len(os.listdir("d"))); os.system("rm -r d"); at("lost")""")
scene.save()
scene.step("saved", "made")
scene.script("echo 2 >d/answer")
scene.step("made", "lost")
CONTROL or scene.lose()
scene.right_or_stopped("1")
