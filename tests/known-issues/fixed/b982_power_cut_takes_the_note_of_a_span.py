#!/usr/bin/env python3
"""B982: redone work does not miss that an open input was changed and put back, although the power is cut just after the read.

The model is in a burst of new paths, so nothing syncs its notes in the background.

`control`: the power stays on.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Disk, Scene

disk = Disk()
scene = Scene(
    """
    fd = os.open("switch", 0); at("saved"); at("set")
    [exists(f"optional.{n}") for n in range(100)]
    say(os.pread(fd, 1, 0).decode()); at("lost")""",
    "echo 1 >switch; sync -f .",
    cwd=disk.run,
)
scene.save(), scene.step("saved", "set")
scene.script("printf 2 1<>switch")
scene.step("set", "lost")
scene.script("printf 1 1<>switch")
CONTROL or (scene.job.stop(), disk.cut_power(), scene.again())
scene.right_or_stopped("2")
