#!/usr/bin/env python3
"""B1169; P12, P19: a file's time of change is that of a plain run, also when the disk has no room for the notes of it.

The model changes the mode of 600 files, which pins them until the next commit. The journal's directory for those notes is a file system without a free inode.

`control`: it has room.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import void
from scene import CONTROL, Scene, own_mounts

own_mounts()
scene = Scene(
    """
    names = [f"forcing.{it}" for it in range(600)]
    times = [os.chmod(it, 0o600) or os.stat(it).st_ctime_ns for it in names]
    at("saved")
    say(sum(os.stat(it).st_ctime_ns != then for it, then in zip(names, times)))
    at("seen")
    """,
    inputs="for n in $(seq 0 599); do echo $n >forcing.$n; done",
    options="--allow-memory-store",
)
scene.reach("saved")
inodes = 10000 if CONTROL else 2
scene.script(f"cd .cutline-*/; mkdir -p times; mount -t tmpfs -o nr_inodes={inodes},mode=700 none times; fallocate -l 16K times/lock")
scene.snapshot()
scene.job.until(lambda: not list(scene.cwd.glob(".cutline-*/epoch.0.*"))) or void("the pins have stayed")
scene.step("saved", "seen")
scene.script("umount -l .cutline-*/times")
scene.goes_on("0")
