#!/usr/bin/env python3
"""B1611: where times are whole seconds, redone work notices that an input which is too large to hash was edited just after its read.

The delivery comes as a second begins, and the edit as soon as the model has read it. Only the model's own wait puts them into different seconds.

`control`: no node is lost.
"""
import atexit
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import fresh
from scene import CONTROL, Scene, own_mounts, shell

own_mounts()
image, top = fresh() / "image", fresh()
shell(f"mkfs.ext4 -q -I 128 {image} 96M >/dev/null 2>&1; mount {image} {top}; mkdir {top}/run")
atexit.register(subprocess.call, ["umount", "-l", top])
scene = Scene('at("saved"); say(open("forcing").read(1)); at("lost")', cwd=top / "run")
scene.save()
time.sleep(1.02 - time.time() % 1)
scene.script("printf 1 >forcing; truncate -s 1G forcing")
scene.step("saved", "lost")
scene.script("printf 2 1<>forcing")
CONTROL or scene.lose()
scene.right_or_stopped("1")
