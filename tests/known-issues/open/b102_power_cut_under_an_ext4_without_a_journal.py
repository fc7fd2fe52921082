#!/usr/bin/env python3
"""B102: a job resumes after a power cut, also on an ext4 without a journal of its own.

Only the disk from which the system runs is not refused for that. No test can cut its power, so another disk stands in for it,
with the option that lets that one in.

`control`: the file system has one.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Disk, Scene, fresh, shell

disk = Disk()
if not CONTROL:
    shell(f"umount {disk.top}; tune2fs -O ^has_journal {disk.image}; mount {disk.image} {disk.top}")
options = f"--archive {fresh()} --allow-memory-store"
scene = Scene('say(1); at("saved"); say(2); at("two"); say(3)', options=options, cwd=disk.run)
scene.save()
scene.step("saved", "two")
scene.job.stop()
shell(f"sync -f {disk.top}")
disk.cut_power()
scene.again()
scene.goes_on("1 2 3")
