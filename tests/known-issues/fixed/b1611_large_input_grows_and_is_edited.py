#!/usr/bin/env python3
"""B1611: where times are whole seconds, redone work must not read another version of a large input that grows and is edited.

A script lengthens the input until the model's open has given up waiting. It edits it after the read, most likely in the same second.

`control`: no node is lost.
"""

import atexit
import os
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
scene = Scene('at("saved"); say(os.pread(os.open("forcing", 0), 1, 0).decode()); at("read")', cwd=top / "run")
scene.save()
forcing = os.open(scene.cwd / "forcing", os.O_CREAT | os.O_WRONLY)
os.pwrite(forcing, b"1", 0), os.ftruncate(forcing, 1 << 30)
scene.go("saved")
end = time.time() + 0.5
scene.job.until(lambda: os.ftruncate(forcing, os.fstat(forcing).st_size + 1) or time.time() > end)
scene.job.until(lambda: os.pwrite(forcing, b"1", 0) and (scene.cues / "at.read").exists())
os.pwrite(forcing, b"2", 0), os.close(forcing)
CONTROL or scene.lose()
scene.right_or_stopped("1")
