#!/usr/bin/env python3
"""B1611: where times are whole seconds, redone work must not read another version of an input that is edited in every second.

A script rewrites the input until the model's open has given up waiting, and then changes it once more, most likely in the same second.

`large`: the file is too large to hash, and the last edit follows the read.
`small`: the last edit comes between the open and the read.
`control`: no node is lost.
"""

import atexit
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import fresh
from scene import CONTROL, Scene, form, own_mounts, shell

IS_LARGE = form("large", "small") == "large"
own_mounts()
image, top = fresh() / "image", fresh()
shell(f"mkfs.ext4 -q -I 128 {image} 96M >/dev/null 2>&1; mount {image} {top}; mkdir {top}/run")
atexit.register(subprocess.call, ["umount", "-l", top])
MODEL = f"""
at("saved"); fd = os.open("forcing", os.O_RDONLY); first = os.pread(fd, 1, 0); at("open")
last = os.pread(fd, 1, 0); os.close(fd); say((first if {IS_LARGE} else last).decode()); at("lost")
"""
scene = Scene(MODEL, cwd=top / "run")
scene.save()
forcing = os.open(scene.cwd / "forcing", os.O_CREAT | os.O_WRONLY)
os.pwrite(forcing, b"1", 0), os.ftruncate(forcing, 1 << 30 if IS_LARGE else 1)
scene.go("saved")
scene.job.until(lambda: os.pwrite(forcing, b"1", 0) and (scene.cues / "at.open").exists())
os.pwrite(forcing, b"2", 0), os.close(forcing)
scene.step("open", "lost")
CONTROL or scene.lose()
scene.right_or_stopped("1" if IS_LARGE else "2")
