#!/usr/bin/env python3
"""B1610: redone work does not see another inode number for an input that it had seen before the snapshot, also on a file server.

`replaced`, `edited`: what a script does to the input after the rollback. The second must not even stop the run.
`control`: no node is lost.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene, file_server, form

IS_REPLACED = form("replaced", "edited") == "replaced"
MODEL = """
seen = os.stat("settings").st_ino; at("saved")
fd = os.open("settings", 0); say(os.fstat(fd).st_ino == seen); os.close(fd); at("used")
"""
cwd = file_server()
scene = Scene(MODEL, "echo 1 >settings", f"--shared {cwd}", cwd)
scene.save()
scene.step("saved", "used")
CONTROL or scene.lose()
# The original stays, so that no other file gets its number by chance.
scene.script("mv settings earlier; echo 22 >settings" if IS_REPLACED else "echo 22 >settings")
(scene.right_or_stopped if IS_REPLACED else scene.goes_on)("True")
