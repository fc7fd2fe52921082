#!/usr/bin/env python3
"""B1036: a file that one machine writes and another holds open must not stop a restore.

A write behind the back of a FUSE client that keeps its cache stands for the other machine's. It comes before the snapshot. The
restore finds the cache empty, as on another machine, and the file touched, as by a rollback.

`control`: there is no such write.
"""

import atexit
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import fresh
from scene import CONTROL, Scene, own_mounts, shell

own_mounts()
server, client = fresh(), fresh()
shell(f"echo old >{server}/history; touch -d @0 {server}/history")
shell(f"bindfs -o kernel_cache,attr_timeout=0,entry_timeout=0 {server} {client}")
atexit.register(subprocess.call, ["umount", "-l", client])
scene = Scene('os.open("history", os.O_RDWR); at("saved"); say(1)', options=f"--shared {client}", cwd=client)
scene.reach("saved")
shell(f"grep -q old {client}/history")
CONTROL or shell(f"echo new >{server}/history; touch -d @1 {server}/history; grep -q old {client}/history")
scene.save()
scene.script("dd if=history iflag=nocache count=0 status=none; touch history")
scene.lose()
scene.goes_on("1")
