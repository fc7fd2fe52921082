#!/usr/bin/env python3
"""A full disk must make the job wait, and not end it. docs/finished-output.md admits this stop, and no list of bugs has it.

The disk for the kept files is full. On a cluster that is by default the archive or the home directory. A node is lost, and the model makes
a history file again. After 80 s there is room.

`control`: there is room after 5 s.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import threading

from scene import CONTROL, Disk, Scene, shell

disk = Disk("32M")
scene = Scene(
    'say(1); at("saved"); say(2); write("hist", "2" * 100000); at("two"); say(3)', options=f"--kept-files {disk.run}"
)
scene.save()
scene.step("saved", "two")
shell("for n in $(seq 5); do cat /dev/zero >hog.$n || true; sync -f .; done 2>/dev/null", disk.top)
room = threading.Timer(5 if CONTROL else 80, shell, ["rm hog.*", disk.top])
room.daemon = True
room.start()
scene.lose(100) and scene.redo("saved", "two") and scene.try_snapshot(85)
room.join()
scene.goes_on("1 2 3")
