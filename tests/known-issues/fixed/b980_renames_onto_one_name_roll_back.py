#!/usr/bin/env python3
"""B980: with no fault, a job must end without a rollback.

On a file server (FUSE), four ranks each write a temporary file and rename it onto one name, 100 times.

`control`: each rank has a name of its own.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import broken, held
from scene import CONTROL, Scene, file_server

cwd = file_server()
scene = Scene(
    f"""
    at("saved")
    for step in range(100):
        write(f"draft.{{world.rank}}", "1"), os.rename(f"draft.{{world.rank}}", f"status{{world.rank if {CONTROL} else ''}}")
    world.Barrier()
    if world.rank == 0: say(1)
""",
    options=f"--shared {cwd}",
    cwd=cwd,
    ranks=4,
    on_all=True,
)
scene.save()
code, restores = scene.finish(150), len(scene.job.events("restore_started"))
(broken if code or restores else held)(f"exit {code} after {restores} restores: {scene.last_words()}")
