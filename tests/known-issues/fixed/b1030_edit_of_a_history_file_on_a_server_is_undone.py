#!/usr/bin/env python3
"""B1030; P20: a rollback never destroys what somebody else wrote.

On a file server the model writes a record of its history file in 200 writes of 8 KiB, and keeps the file open. Three seconds later a
script corrects a value in that record. Then the node is lost. bindfs stands in for the server; see `file_server` for `nfs` and `lustre`.

`control`: no node is lost.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import sys

from scene import CONTROL, Scene, file_server

cwd = file_server()
scene = Scene("""
    at("saved")
    file = os.open("history", os.O_RDWR | os.O_CREAT, 0o644)
    for _ in range(200):
        os.write(file, b"r" * 8192)
    at("written")
""", options=f"--shared {cwd} --allow-memory-store", cwd=cwd)
scene.save()
scene.step("saved", "written")
scene.script("sleep 3; printf mended | dd of=history bs=1 seek=1500000 conv=notrunc status=none; sleep 1")
CONTROL or scene.lose()
scene.right_or_stopped("mended", found=lambda: (cwd / "history").read_text()[1500000:1500006])
