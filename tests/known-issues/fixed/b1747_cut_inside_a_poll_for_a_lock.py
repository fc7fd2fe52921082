#!/usr/bin/env python3
"""B1747: redone work does not get another program's lock sooner than the lost work did (Q88, P19).

The model polls for the lock by `mkdir` or by an `exclusive` creation, and reads its forcing between polls. A snapshot is taken. Later a script
replaces the forcing, and only then frees the lock. Then a node is lost. No plain run gets the lock and then the old forcing.
Up to twelve jobs are tried.

`control`: the model computes while the snapshot is taken.
"""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import held
from scene import CONTROL, Scene, form

POLLS = {"mkdir": "os.mkdir('lock')", "exclusive": "os.close(os.open('lock', os.O_CREAT | os.O_EXCL | os.O_WRONLY))"}
MODEL = f"""
def poll():
    try: {POLLS[form(*POLLS)]}
    except FileExistsError: return False
    return True
at("saved")
while not any(poll() for _ in range(200)): read("forcing"), at("step")
say(read("forcing")), at("lost")
"""
for attempt in range(1, 13):
    scene = Scene(MODEL, f"echo old >forcing; {'mkdir' if form(*POLLS) == 'mkdir' else 'touch'} lock")
    scene.reach("saved"), CONTROL or scene.go("saved", "step"), time.sleep(0.1), scene.snapshot()
    scene.go("saved", "step"), time.sleep(0.2), scene.hold_all(), scene.reach("step")
    scene.script("echo new >next; mv next forcing; rm -r lock")
    scene.step("step", "lost"), scene.lose()
    if (scene.finish(), scene.result()) != (0, "new"):
        print("job", attempt), scene.right_or_stopped("new")
held("twelve jobs have ended rightly")
