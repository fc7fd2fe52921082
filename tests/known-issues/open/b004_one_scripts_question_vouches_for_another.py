#!/usr/bin/env python3
"""B4: once any script has asked what is settled, a packer that has not asked can remove those files unnoticed.

A commit has January's days. The packer sees the marker `month.done`, packs the days and removes them. A node is lost, the marker comes
again, and the packer overwrites its archive with an empty one.

`control`: no node is lost.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import fresh
from scene import CONTROL, Scene

scene = Scene('os.mkdir("days"); write("days/1", "1"); at("saved"); write("month.done", "jan"); at("marked")')
archive = fresh() / "jan.tar"
PACK = f"tar cf {archive} days; rm -f days/*"
scene.save(), scene.job.ask("files", "--settled")
scene.step("saved", "marked"), scene.script(PACK)
if not CONTROL and scene.lose() and scene.redo("saved", "marked"):
    scene.script(PACK)
scene.right_or_stopped("days/ days/1", found=lambda: " ".join(subprocess.getoutput(f"tar tf {archive}").split()))
