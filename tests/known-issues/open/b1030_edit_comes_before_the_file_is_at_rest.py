#!/usr/bin/env python3
"""B1030: on a file server, an edit that comes within a second or two of a burst of writes is undone if that node is lost just as soon.

`control`: no node is lost.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene, file_server

MODEL = """
at("saved"); file = os.open("history", os.O_RDWR | os.O_CREAT, 0o644)
for _ in range(200): os.write(file, b"r" * 8192)
at("written")
"""
cwd = file_server()
scene = Scene(MODEL, options=f"--shared {cwd}", cwd=cwd)
scene.save()
scene.step("saved", "written")
scene.script("printf mended | dd of=history bs=1 seek=1500000 conv=notrunc status=none")
CONTROL or scene.lose()
scene.right_or_stopped("mended", found=lambda: (cwd / "history").read_text()[1500000:1500006])
