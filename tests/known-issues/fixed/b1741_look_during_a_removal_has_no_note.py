#!/usr/bin/env python3
"""B1741: redone work's n-th look finds what the lost work's did (Q88), and 0 means a plain run's result (P19).

A script stages ever longer forcings under one name, each by `rm` and then `mv`. The model notes each new size that `stat` shows.
The script waits for that, so every plain run sees all forty. Long after, a node is lost.

`control`: the script uses `mv` alone.
"""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import void
from scene import CONTROL, Scene

MODEL = """
at("saved")
sizes = [0]
while sizes[-1] < 40:
    try: size = os.stat("forcing").st_size
    except FileNotFoundError: continue
    if size != sizes[-1]: sizes.append(size), write(f"{CUES}/seen.{size}", "")
say(",".join(map(str, sizes[1:])))
at("lost")
"""
scene = Scene(MODEL, "printf x >forcing")
scene.save(), scene.go("saved")
for size in range(2, 41):
    scene.job.until((scene.cues / f"seen.{size - 1}").exists) or void("the model has not looked")
    CONTROL or (scene.cwd / "forcing").unlink()
    time.sleep(0.03), (scene.cwd / "next").write_text("x" * size), (scene.cwd / "next").rename(scene.cwd / "forcing")
scene.reach("lost"), scene.lose()
scene.right_or_stopped(",".join(map(str, range(1, 41))))
