#!/usr/bin/env python3
"""B991: redone work reads what the lost work read, or the run stops.

The model opens an input, duplicates the descriptor and closes the first. A script edits the file in place, and the model then reads it.

`control`: no node is lost.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

scene = Scene("""
    at("saved"); first = os.open("input", 0); fd = os.dup(first); os.close(first)
    at("opened"); say(os.pread(fd, 1, 0).decode()); at("lost")""", inputs="echo 1 >input")
scene.save()
scene.step("saved", "opened")
scene.script("printf 2 1<>input")
scene.step("opened", "lost")
CONTROL or scene.lose()
scene.right_or_stopped("2")
