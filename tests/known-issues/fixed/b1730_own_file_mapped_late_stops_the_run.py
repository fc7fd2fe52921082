#!/usr/bin/env python3
"""B1730: a job that no outsider touches goes on after a loss (P14).

The job opens a file of its own for reading, and appends to it by another descriptor. After a commit it maps the first descriptor. Then a node is lost.

`control`: no node is lost.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

scene = Scene("""
    write("data", "1 "); fd = os.open("data", os.O_RDONLY); time.sleep(0.05); write("data", "2 ", "a")
    at("saved")
    say(mmap.mmap(fd, 0, prot=mmap.PROT_READ)[:].decode())
    at("lost")""")
scene.save()
scene.step("saved", "lost")
CONTROL or scene.lose()
scene.goes_on("1 2")
