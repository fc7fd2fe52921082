#!/usr/bin/env python3
"""B1747: redone work's n-th look finds what the lost work's did (Q88), and 0 means a plain run's result (P19).

The model polls a flag by `open`, `opendir`, `unlink` or `rename`, and reads its forcing between polls. A snapshot is taken. Later, while the model
sleeps, a script replaces the forcing, and only then sets the flag. Then a node is lost. No plain run finds the flag and then the old forcing.
Up to six jobs are tried.

`control`: the model computes while the snapshot is taken. The form `stat` holds too.
"""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import held
from scene import CONTROL, Scene, form

POLLS = {
    "open": "open('ready').close()",
    "opendir": "os.listdir('ready')",
    "unlink": "os.unlink('ready')",
    "rename": "os.rename('ready', 'used')",
    "stat": "os.stat('ready')",
}
MODEL = f"""
def poll():
    try: {POLLS[form(*POLLS)]}
    except FileNotFoundError: return False
    return True
at("saved")
while not any(poll() for _ in range(200)): read("forcing"), at("step")
say(read("forcing")), at("lost")
"""
for attempt in range(1, 7):
    scene = Scene(MODEL, "echo old >forcing")
    scene.reach("saved"), CONTROL or scene.go("saved", "step"), time.sleep(0.1), scene.snapshot()
    scene.go("saved", "step"), time.sleep(0.2), scene.hold_all(), scene.reach("step")
    scene.script(f"echo new >next; mv next forcing; {'mkdir' if form(*POLLS) == 'opendir' else 'touch'} ready")
    scene.step("step", "lost"), scene.lose()
    if (scene.finish(), scene.result()) != (0, "new"):
        print("job", attempt), scene.right_or_stopped("new")
held("six jobs have ended rightly")
