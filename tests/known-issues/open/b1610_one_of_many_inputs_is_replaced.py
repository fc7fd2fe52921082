#!/usr/bin/env python3
"""B1610: redone work sees another inode number for an input that is replaced after the rollback, if it has read over 128 others.

`control`: no node is lost.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

MODEL = """
seen = os.stat("settings").st_ino; at("saved")
for number in range(200): read(f"in{number}")
fd = os.open("settings", 0); say(os.fstat(fd).st_ino == seen); os.close(fd); at("used")
"""
scene = Scene(MODEL, "echo 1 | tee settings in{0..199} >/dev/null")
scene.save()
scene.step("saved", "used")
CONTROL or scene.lose()
scene.script("mv settings earlier; echo 22 >settings")
scene.right_or_stopped("True")
