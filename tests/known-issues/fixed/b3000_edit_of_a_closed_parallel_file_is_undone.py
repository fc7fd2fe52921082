#!/usr/bin/env python3
"""B3000; P20: a rollback never destroys what somebody else wrote.

Two ranks write one history file on a file server, and both close it. Three seconds later a script corrects its header in place, as
`ncatted` does. Then a node is lost. bindfs stands in for the server; see `file_server` for `beegfs` and `ceph`.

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
    if world.rank == 0:
        write("history", "units=C")
    world.Barrier()
    file = os.open("history", os.O_RDWR)
    os.pwrite(file, b"r" * 8192, 8192 * (1 + world.rank))
    os.close(file)
    world.Barrier()
    at("written")
""", options=f"--shared {cwd} --allow-memory-store", cwd=cwd, on_all=True)
scene.save()
scene.step("saved", "written")
scene.script("sleep 3; printf units=K | dd of=history conv=notrunc status=none; sleep 1")
CONTROL or scene.lose()
scene.right_or_stopped("units=K", found=lambda: (cwd / "history").read_text()[:7])
