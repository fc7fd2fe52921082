#!/usr/bin/env python3
"""B493: a job that is alone must not be left with copies of its own bytes.

The model syncs a line with the time in it, and the power is cut before the receipt has reached the disk.

`control`: the job is only killed.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Disk, Scene, broken, fresh, held, void

MODEL = """
log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_APPEND); os.write(log, b"start"); at("saved")
os.write(log, str(time.time()).encode()); os.fsync(log); at("synced")
"""
disk = Disk()
scene = Scene(MODEL, options=f"--if-taken redo --archive {fresh()} --kept-files {(kept := fresh())}", cwd=disk.run)
scene.save()
scene.step("saved", "synced")
scene.job.stop()
CONTROL or disk.cut_power()
scene.again()
scene.finish() == 0 or void(scene.last_words())
broken("exit 0, and a copy stays") if any(kept.glob("*/log.*")) else held("no copy")
