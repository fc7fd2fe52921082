#!/usr/bin/env python3
"""B982: redone work misses that a mapped input was changed, used and put back with its old time, if it also gets another link.

`control`: no node is lost.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

MODEL = """
view = mmap.mmap(os.open("switch", 0), 0, prot=mmap.PROT_READ); at("saved")
at("one"); say(view[:1].decode()); at("two")
"""
scene = Scene(MODEL, "echo 1 >switch; cp -p switch backup")
scene.save()
scene.step("saved", "one"), scene.script("printf 2 1<>switch")
scene.step("one", "two"), scene.script("cp -p backup switch; ln switch twin")
CONTROL or scene.lose()
scene.right_or_stopped("2")
