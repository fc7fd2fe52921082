#!/usr/bin/env python3
"""B1611: redone work's n-th open finds what the lost work's did, also where files' times are whole seconds, as on Lustre and MooseFS.

A script copies each step's forcing over one name while the model has it closed, and the model then reads it. Two of those copies, of equal
size, fall into one second. Then a node is lost. Every plain run gives "1 2 3". Here the file system is ext4 with small inodes.

`apart`: the copies are a second apart, which holds. `control`: no node is lost.
"""
import atexit
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import fresh, void
from scene import CONTROL, Scene, form, own_mounts, shell

FORM = form("together", "apart")
own_mounts()
image, top = fresh() / "image", fresh()
shell(f"mkfs.ext4 -q -I 128 {image} 96M >/dev/null 2>&1; mount {image} {top}; mkdir {top}/run")
atexit.register(subprocess.call, ["umount", "-l", top])
scene = Scene('for step in "saved", "one", "two": at(step); say(read("forcing"))\nat("three")', cwd=top / "run")
scene.save()
for number, (start, end) in enumerate([("saved", "one"), ("one", "two"), ("two", "three")], 1):
    if number != 2 or FORM == "apart":
        time.sleep(1.02 - time.time() % 1)
    scene.script(f"echo {number} >forcing")
    scene.step(start, end)
scene.result() == "1 2 3" or void(f"before the loss, the model has said {scene.result()!r}")
CONTROL or scene.lose()
scene.right_or_stopped("1 2 3")
