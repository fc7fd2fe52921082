#!/usr/bin/env python3
"""B1973: a delivery that is waiting at a power cut must not be skipped, though the item before it was read before the snapshot (P20).

`alone`: the model itself makes the next file, and must go on. `control`: there is no power cut.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Disk, Scene, form

ALONE, disk = form("delivered", "alone") == "alone", Disk()
MODEL = f'say(read("in")); at("saved"); os.remove("in"); {ALONE} and write("in", "2"); at("emptied"); say(exists("in") and read("in"))'
scene = Scene(MODEL, "echo 1 >in", cwd=disk.run)
scene.save(), scene.step("saved", "emptied")
scene.script("sync -f ." if ALONE else "echo 2 >next; mv next in; sync -f .")
CONTROL or (scene.job.stop(), disk.cut_power(), scene.again())
(scene.goes_on if ALONE else scene.right_or_stopped)("1 2")
