#!/usr/bin/env python3
"""B1613: after a power cut, damage to the last note of a log of reads does not hide that its input has been removed.
The input is on another disk, so that its removal writes nothing to the journal's.

`control`: the log is not damaged.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import fresh, held, void
from scene import CONTROL, Disk, Scene

forcing = fresh() / "forcing"
MODEL = f'at("saved"); is_there = exists("{forcing}"); at("read"); say(is_there)'
disk = Disk()
scene = Scene(MODEL, f"echo 1 >{forcing}", cwd=disk.run)
scene.save()
scene.step("saved", "read")
forcing.unlink()
scene.hold_all(), scene.job.stop(), disk.cut_power()
if not CONTROL:
    [log] = disk.run.glob(".cutline-*/epoch.1.*/reads.0")
    notes = log.read_bytes()
    b"/forcing" in notes or void("the log has no note of the input")
    log.write_bytes(notes.replace(b"/forcing", b"/Forcing"))
scene.again()
code = scene.finish()
held(f"a stop: {scene.last_words()}") if code in (2, 65) and not CONTROL else scene.judge(code, ["True"], None)
