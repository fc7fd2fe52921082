#!/usr/bin/env python3
"""B2552: if an input is removed that has been opened since the last commit, and the power is cut, the stop names a cure that works.

`copy`: the input is small, and the user takes the copy that the message names.
`another`: it is large, so there is no copy, and the user makes the file again.
`control`: it is not removed.
"""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import broken, fresh
from scene import CONTROL, Disk, Scene, form

FORM, disk = form("copy", "another"), Disk()
SIZE = 100 if FORM == "copy" else 3_000_000
MAKE = f"yes | head -c {SIZE} >input; sync -f ."
model = 'at("saved"); file = open("input", "rb", 0); file.read(1); at("open"); say(1 + file.read().count(b"y"))'
scene = Scene(model, MAKE, f"--archive {fresh()}", disk.run)
scene.save()
scene.step("saved", "open")
scene.script("sync -f ." if CONTROL else "rm input; sync -f .")
scene.job.stop()
disk.cut_power()
scene.again()
if not CONTROL and scene.finish() == 65:
    said = scene.job.said().splitlines()[-1]
    if FORM == "copy":
        copy = re.search(r"had opened is in (.*?)\)", said) or broken(f"no copy is named: {said}")
        scene.script(f"cp -p {copy[1]} input")
        scene.again()
    else:
        "put another there" in said and scene.script(MAKE)
        scene.again(f"--exclude {disk.run}/input")
scene.goes_on(str(SIZE // 2))
