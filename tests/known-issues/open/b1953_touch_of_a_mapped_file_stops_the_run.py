#!/usr/bin/env python3
"""B1953: touch -m of a mapped file is no write. control: no node is lost."""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

scene = Scene('write("p", "1"); view = mmap.mmap(os.open("p", os.O_RDWR), 1); at("saved"); view[0] += 1; at("a"); say(view[0])')
scene.save(), scene.step("saved", "a"), scene.script("touch -m p"), time.sleep(0.3)
CONTROL or scene.lose()
scene.goes_on("50")
