#!/usr/bin/env python3
"""B1183 and B1613: during a snapshot a rank leaves some syncs to its agent, and a power cut can come before those.

The other rank is frozen, so that the snapshot lasts. The rank's agent is frozen next, and stands for one whose disk is slow.

`rmdir`: the model fails to remove a directory, which a script then empties.
`damaged`: the model looks at an input, which a script then removes. Its note is damaged.
`control`: there is no such snapshot.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import fresh, held, void
from scene import CONTROL, Disk, Scene, form

IS_DAMAGED = form("rmdir", "damaged") == "damaged"
box = fresh()
MODEL = f"""
at("saved")
try: os.stat("{box}/forcing") if {IS_DAMAGED} else os.rmdir("in"); outcome = "done"
except OSError: outcome = "failed"
at("tried"); say(outcome)
"""
disk = Disk()
scene = Scene(MODEL, f"mkdir in; touch in/a {box}/forcing", cwd=disk.run)
scene.save()
if not CONTROL:
    os.kill(scene.job.rank(1)["pid"], signal.SIGSTOP), scene.try_snapshot(2)
    scene.job.until(lambda: any(disk.run.glob(".cutline-*/marker.2.*")), 10) or void("no snapshot has begun")
    os.kill(scene.job.signal(scene.job.rank(0)["node"], 0)["pid"], signal.SIGSTOP)
scene.step("saved", "tried")
scene.script(f"rm {box}/forcing" if IS_DAMAGED else "rm in/a; sync in")
scene.hold_all(), scene.job.stop(), disk.cut_power()
for log in disk.run.glob(".cutline-*/epoch.*/reads.0") if IS_DAMAGED else []:
    log.write_bytes(log.read_bytes().replace(b"/forcing", b"/Forcing"))
scene.again()
code = scene.finish()
held(f"a stop: {scene.last_words()}") if code in (2, 65) else scene.judge(code, ["done" if IS_DAMAGED else "failed"], None)
