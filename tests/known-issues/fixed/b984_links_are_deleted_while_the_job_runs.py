#!/usr/bin/env python3
"""B984; P1, P18: `find . -type l -delete` beside a running job does not cost the run.

The model changes the same files before and after that command. A node is lost at once, before the job can have saved itself.

`server`: the working directory is on FUSE.
`control`: there is no such command.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene, file_server, form

place = file_server() if form("disk", "server") == "server" else None
scene = Scene(
    """
    def step(number):
        subprocess.check_call(f"echo {number} >>result; cat restart restart >draft; mv draft restart", shell=True)
    write("restart", "x"), step(1), at("saved"), step(2), at("two"), step(3), at("three"), say(len(read("restart")))
    """,
    cwd=place,
    options="--allow-memory-store" + (f" --shared {place}" if place else ""),
)
scene.save()
scene.step("saved", "two")
CONTROL or scene.script("find . -type l -delete")
scene.redo("two", "three") and scene.lose()
scene.goes_on("1 2 3 8")
