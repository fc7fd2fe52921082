#!/usr/bin/env python3
"""B1952: a large input under a name of its own, whose bytes and mtime never change, does not stop redone work.

Just after the model's open the script removes its other link (unlink), or protects it (chmod). control: no node is lost.
"""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene, form

scene = Scene('at("saved"); file = open("in.1"); say(file.read(1)); at("read")')
scene.save()
scene.script("yes x | head -c 100M >staged; ln staged in.1")
scene.step("saved", "read")
scene.script("rm staged" if form("unlink", "chmod") == "unlink" else "chmod a-w in.1")
time.sleep(4)  # For the hash. The case holds without it too.
CONTROL or scene.lose()
scene.goes_on("x")
