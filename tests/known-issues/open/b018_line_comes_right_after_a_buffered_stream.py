#!/usr/bin/env python3
"""B18: on a file server, a colleague's line is taken out of a log if it follows a burst of appends that end no lines, and that node is
lost within a second or two.

`control`: no node is lost.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene, file_server

MODEL = """
log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_APPEND); at("saved")
for _ in range(100): os.write(log, b"r" * 4096)
at("written")
"""
cwd = file_server()
scene = Scene(MODEL, options=f"--shared {cwd}", cwd=cwd)
scene.save()
scene.step("saved", "written"), scene.script("echo colleague >>log")
CONTROL or scene.lose()
scene.right_or_stopped(True, found=lambda: "colleague" in (cwd / "log").read_text())
