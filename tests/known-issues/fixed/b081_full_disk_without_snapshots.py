#!/usr/bin/env python3
"""B81: a job that fits its disk in a plain run must get to its end, also under `--interval off`.

The model deletes a restart file that takes most of the disk, and writes the next. The journal keeps the old one until a commit, for which the rank has to ask.

`control`: snapshots are not turned off.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import broken
from scene import CONTROL, Disk, Scene

MODEL = 'os.unlink("restart"); write("restart", "2" * (50 << 20)); say(1)'
scene = Scene(MODEL, "head -c 50M /dev/zero >restart", cwd=Disk().run, interval="1h" if CONTROL else "off")
if not scene.comes_to("end"):
    broken(f"the job waits: {scene.last_words()}")
scene.job.until(lambda: scene.job.events("snapshot_committed")) or broken("the disk was freed without a commit")
scene.goes_on("1")
