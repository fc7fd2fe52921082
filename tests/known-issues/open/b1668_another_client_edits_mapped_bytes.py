#!/usr/bin/env python3
"""B1668: on a file server, another client's edit of a mapped file is seen too early, once a part of the redone work has been saved.

A script has seen step 2 of the lost work. It edits the file behind the mount, as another machine would.

`control`: no node is lost.
"""

import atexit
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import fresh
from scene import CONTROL, Scene, own_mounts, shell

MODEL = """
write("state", "aa"); view = mmap.mmap(os.open("state", os.O_RDWR), 0); at("saved")
for step in "12":
    view[0] = ord(step); view.flush(); say(read("state")[1]); at(step)
"""
own_mounts()
server, cwd = fresh(), fresh()
shell(f"bindfs -o attr_timeout=0,entry_timeout=0 {server} {cwd}")
atexit.register(subprocess.call, ["umount", "-l", cwd])
scene = Scene(MODEL, options=f"--shared {cwd}", cwd=cwd)
scene.save()
scene.step("saved", "1"), scene.step("1", "2")
if CONTROL or (scene.lose() and scene.redo("saved", "1") and scene.try_snapshot()):
    shell(f"printf X | dd of={server}/state bs=1 seek=1 conv=notrunc status=none")
scene.right_or_stopped("a a")
