#!/usr/bin/env python3
"""B3: on a file server, a script's edit of a log that is being made again is missed from the first race between its writers on.

Both ranks append at once. A script that has seen the whole log converts its last bytes in place, but meets the half-made one.

`control`: no node is lost.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene, file_server

MODEL = """
def add(text):
    fd = os.open("log", os.O_WRONLY | os.O_APPEND | os.O_CREAT); world.Barrier()
    for _ in range(200): os.write(fd, text)
    os.close(fd); world.Barrier()
add(b"0"); at("saved"); add(b"a"); at("half"); add(b"b"); at("whole")
"""
cwd = file_server()
scene = Scene(MODEL, options=f"--shared {cwd}", cwd=cwd, on_all=True)
scene.save()
scene.go("saved"), scene.step("half", "whole")
if CONTROL or (scene.lose() and scene.redo("saved", "half")):
    scene.script("tail -c 4 log | tr a-z A-Z | dd of=log bs=1 seek=$(($(stat -c %s log) - 4)) conv=notrunc status=none")
scene.right_or_stopped(False, found=lambda: "A" in (cwd / "log").read_text())
