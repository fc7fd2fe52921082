#!/usr/bin/env python3
"""B1910: a file that has one name may be written, though it once had another in a `--local` directory. Nothing fails here.

`moved`: the model moves the file by link and unlink. `lent`: it removes the link again. `control`: it copies the file.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene, form

GONE, KEPT = ("x", "scratch/x")[:: 1 if form("moved", "lent") == "moved" else -1]
MODEL = f"""
write("scratch/x", "1 ") if {CONTROL} else os.link("x", "scratch/x")
os.unlink("{GONE}")
write("{KEPT}", "2", "a"); say(read("{KEPT}"))
"""
scene = Scene(MODEL, "mkdir scratch; echo 1 >x", "--local scratch")
scene.judge(scene.finish(), ["1,2"])
