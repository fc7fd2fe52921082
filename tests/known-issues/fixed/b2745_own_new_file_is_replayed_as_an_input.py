#!/usr/bin/env python3
"""B2745: a job that nobody touches goes on after a power cut (P14).

The lost work reads old output under a directory that it has renamed, makes that directory anew, and creates a file of the same name there with `O_RDWR`.
The power cut leaves the note of that open, and takes all that says that the job has made the file.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import Disk, Scene, fresh

MODEL = """
os.mkdir("old"); write("old/f", "1"); at("saved")
os.rename("old", "new"); first = read("new/f"); os.rename("new", "old"); os.mkdir("new"); at("made")
fd = os.open("new/f", os.O_RDWR | os.O_CREAT); at("lost")
os.write(fd, b"2"); os.close(fd); say(first); say(read("new/f"))
"""
disk, logs = Disk(), fresh()
scene = Scene(MODEL, options=f"--archive {fresh()}", cwd=disk.run)
scene.save()
scene.step("saved", "made")
scene.script(f"sync -f .; cp {disk.image} {logs}/image")
scene.step("made", "lost")
scene.job.stop()
scene.script(f"cp --parents .cutline-*/epoch.1.*/reads.0 {logs}")
disk.image = logs / "image"
disk.cut_power()
scene.script(f"for log in .cutline-*/epoch.1.*/reads.0; do cat {logs}/$log >$log; done")
scene.again()
scene.goes_on("1 2")
