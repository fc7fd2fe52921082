#!/usr/bin/env python3
"""B1030: on a file server, a script's correction of an open file must not be undone, also if two ranks write that file.

Each rank writes one byte. A script corrects that of rank 1, rank 0 reads both, and its node is lost.

`alone`: there is no script, and the job has to go on. `control`: no node is lost.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene, file_server, form

IS_ALONE = form("edit", "alone") == "alone"
MODEL = """
fd = os.open("state", os.O_RDWR); os.pwrite(fd, b"0", world.rank); world.Barrier(); at("saved")
os.pwrite(fd, b"1", world.rank); world.Barrier(); at("written")
world.rank or say(os.pread(fd, 2, 0).decode()); world.Barrier(); at("read")
"""
cwd = file_server()
scene = Scene(MODEL, "printf .. >state", f"--shared {cwd}", cwd, on_all=True)
scene.save()
scene.step("saved", "written")
IS_ALONE or scene.script("printf 2 | dd of=state bs=1 seek=1 conv=notrunc status=none")
scene.step("written", "read")
CONTROL or scene.lose()
scene.goes_on("11") if IS_ALONE else scene.right_or_stopped("12")
