#!/usr/bin/env python3
"""B1742: redone work's n-th look finds what the lost work's did (Q88), and 0 means a plain run's result (P19).

The model polls each month's flag by trying to take it, with `unlink` or `rename`, and reads the forcing before and after. A script replaces
the forcing, and only then sets the flag. Long after, a node is lost. No plain run takes a flag and then reads the old forcing.

`control`: the model sleeps while each flag comes.
"""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import broken, held, void
from scene import CONTROL, Scene, form

MONTHS = 30
TAKE = {"unlink": "os.unlink(flag)", "rename": "os.rename(flag, flag + '.used')"}[form("unlink", "rename")]
MODEL = f"""
def take(flag):
    try: {TAKE}
    except FileNotFoundError: return False
    return True
at("saved")
for month in range({MONTHS}):
    while not any(take(f"ready.{{month}}") for _ in range(50)):
        read(f"forcing.{{month}}"), write(f"{{CUES}}/month.{{month}}", ""), time.sleep({0.15 * CONTROL})
    say(read(f"forcing.{{month}}"))
at("lost")
"""
scene = Scene(MODEL, f"for m in $(seq 0 {MONTHS}); do echo old >forcing.$m; done")
scene.save(), scene.go("saved")
for month in range(MONTHS):
    scene.job.until((scene.cues / f"month.{month}").exists) or void("the model has not looked")
    (scene.cwd / "next").write_text("new"), (scene.cwd / "next").rename(scene.cwd / f"forcing.{month}")
    time.sleep(0.02), (scene.cwd / f"ready.{month}").touch()
scene.reach("lost")
scene.lose()
code, result = scene.finish(), scene.result().split()
counts = {it: result.count(it) for it in sorted(set(result))}
(broken if code == 0 and "old" in result else held)(f"exit {code} with {counts}; {scene.last_words() if code else ''}")
