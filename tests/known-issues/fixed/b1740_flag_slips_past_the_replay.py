#!/usr/bin/env python3
"""B1740: redone work's n-th look finds what the lost work's did (Q88), and 0 means a plain run's result (P19).

The model waits a bounded number of looks for each month's flag, and then reads that month's forcing. The lost work has found no flag.
While it is redone, a script replaces a forcing, and only then sets its flag. So no plain run finds a flag and then the old forcing.

`control`: no node is lost, and the script acts during the first pass.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import broken, held, void
from scene import CONTROL, Scene

MONTHS = 30
MODEL = f"""
at("saved")
for month in range({MONTHS}):
    open(f"{{CUES}}/month.{{month}}", "w").close()
    is_ready = any(exists(f"ready.{{month}}") for _ in range(3000))
    say(("ready-" if is_ready else "absent-") + read(f"forcing.{{month}}"))
at("lost")
"""
scene = Scene(MODEL, f"for m in $(seq 0 {MONTHS}); do echo old >forcing.$m; done")
scene.save()
if not CONTROL:
    scene.step("saved", "lost"), scene.lose() or void("no restore")
    [cue.unlink() for cue in scene.cues.glob("month.*")]
scene.go("saved")
for month in range(MONTHS):
    scene.job.until((scene.cues / f"month.{month}").exists)
    (scene.cwd / "next").write_text("new"), (scene.cwd / "next").rename(scene.cwd / f"forcing.{month}")
    (scene.cwd / f"ready.{month}").touch()
code, result = scene.finish(), scene.result().split()
counts = {it: result.count(it) for it in sorted(set(result))}
(broken if code == 0 and "ready-old" in result else held)(f"exit {code} with {counts}")
