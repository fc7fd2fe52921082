#!/usr/bin/env python3
"""B2832; P20: redone work does not undo what somebody else has done.

On a file server the model gives a file a mode in step 1. A script sees step 2, and makes the file executable. It does that after the
rollback, so the redone step 1 overwrites the mode. bindfs stands in for the server.

`control`: no node is lost.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import sys

from scene import CONTROL, Scene, file_server

cwd = file_server()
scene = Scene("""
    at("saved")
    os.chmod("data", 0o640)
    for step in "123":
        os.stat("data")
        at(step)
""", inputs="echo a >data", options=f"--shared {cwd} --allow-memory-store", cwd=cwd)
scene.save()
scene.step("saved", "1"), scene.step("1", "2"), scene.step("2", "3")
if not CONTROL:
    scene.lose(), scene.reach("saved")
scene.script("sleep 0.05; chmod 755 data")
scene.right_or_stopped("755", found=lambda: f"{(cwd / 'data').stat().st_mode & 0o777:o}")
