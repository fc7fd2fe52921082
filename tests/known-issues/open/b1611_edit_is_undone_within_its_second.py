#!/usr/bin/env python3
"""B1611: where times are whole seconds, redone work misses an edit of an open input that was undone within the same second.

A script rewrites the input until the model's open has given up waiting. It changes it for the model's read, and then back.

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
MODEL = """
at("saved"); fd = os.open("forcing", 0); at("open")
text = os.pread(fd, 1, 0).decode(); at("read"); os.close(fd); say(text); at("closed")
"""
scene = Scene(MODEL, cwd=top / "run")
scene.save()
forcing = os.open(scene.cwd / "forcing", os.O_CREAT | os.O_WRONLY)
# So the open gives up early in a second.
os.pwrite(forcing, b"1", 0), time.sleep(1 - time.time() % 1), scene.go("saved")
scene.job.until(lambda: os.pwrite(forcing, b"1", 0) and (scene.cues / "at.open").exists())
os.pwrite(forcing, b"2", 0), scene.step("open", "read")
os.pwrite(forcing, b"1", 0), scene.step("read", "closed")
CONTROL or scene.lose()
scene.right_or_stopped("2")
