#!/usr/bin/env python3
"""B2744: a job that nobody touches goes on after two power cuts (P14).

The model has a file open that it has not written since its first snapshot. After the first power cut it makes the file longer, and removes it
just after its next cut. After the second, the size from the first must not count any more.
"""

import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import Disk, Scene, fresh

MODEL = """
fd = os.open("f", os.O_RDWR); at("saved"); write("out", "1"); at("lost")
write("f", "2", "a"); write(f"{CUES}/at.grown", "")
while not (exists(f"{CUES}/go.cut") or exists(f"{CUES}/go")): write("tick", "1", "a")
seen = os.pread(fd, 9, 0).decode(); os.remove("f"); os.pwrite(fd, b"3", 2); say(seen); at("gone")
"""
disk = Disk()
scene = Scene(MODEL, "printf 1 >f; sync f", options=f"--archive {fresh()}", cwd=disk.run)
scene.save()
scene.step("saved", "lost")
scene.job.stop(), disk.cut_power(), scene.again()
scene.step("lost", "grown")
(saving := threading.Thread(target=scene.snapshot)).start()
while saving.is_alive() and not any(scene.cwd.glob(".cutline-*/epoch.2.*")):
    pass
scene.step("cut", "gone"), saving.join()
scene.job.stop(), disk.cut_power(), scene.again()
scene.goes_on("12")
