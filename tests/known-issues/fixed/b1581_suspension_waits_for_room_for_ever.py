#!/usr/bin/env python3
"""Q6, Q63: the place for kept files is full, a node is lost, and the model makes a file again. Then the job is told to stop.

Forms: `SIGUSR1`, `SIGTERM`, `timeout`. `control`: there is room.
"""
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import broken, held
from scene import CONTROL, Disk, Scene, form, shell

how, disk, began = form("SIGUSR1", "SIGTERM", "timeout"), Disk("32M"), time.time()
scene = Scene(
    'say(1); at("saved"); say(2); write("hist", "2" * 100000); at("two"); say(3)',
    options=f"--kept-files {disk.run}" + " --timeout 30s" * (how == "timeout"),
)
scene.save()
scene.step("saved", "two")
CONTROL or shell("for n in $(seq 5); do cat /dev/zero >hog.$n || true; sync -f .; done 2>/dev/null", disk.top)
scene.lose() and scene.step("saved", "two")
time.sleep(max(0, began + 30 - time.time())) if how == "timeout" else scene.job.process.send_signal(getattr(signal, how))
began = time.time()
code = scene.job.wait(150)
(held if code in (75, 65) else broken)(f"code {code}, {time.time() - began:.0f} s after {how}: {scene.last_words()}")
