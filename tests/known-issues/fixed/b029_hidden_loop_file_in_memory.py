#!/usr/bin/env python3
"""B29: a --dir in memory is refused, also on a loop device whose file is out of sight, as in a container. Needs root.

`control`: the file can be seen.
"""

import atexit
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Job, broken, fresh, held, void
from scene import CONTROL, own_mounts, shell

own_mounts()
memory, home = fresh(), fresh()
shell(f"mount -t tmpfs none {memory}; cd {memory}; truncate -s 500M image; mkfs.ext4 -q image; mount image {home}")
atexit.register(subprocess.call, ["umount", "-l", home, *[memory] * CONTROL])
CONTROL or shell(f"umount -l {memory}")
job = Job("", "-n 1 true", home=home)
code = job.wait()
if code == 2 and "is in memory" in job.said():
    held("it was refused")
(broken if code == 0 else void)(f"exit {code}: {job.said()[-200:]}")
