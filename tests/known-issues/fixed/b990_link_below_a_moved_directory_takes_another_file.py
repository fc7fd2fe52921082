#!/usr/bin/env python3
"""B990: a script's change does not pass for the job's, also below a directory that the job has moved.

The model renames `next` to `month`. At each of two steps it keeps that step's `month/forcing` under a link of its own. A script that has seen
step 1 replaces the file. Then a node is lost. In every plain run the two links hold "1 2".

`control`: no node is lost.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

scene = Scene(
    """
    at("saved"); os.rename("next", "month")
    for step in "one", "two":
        os.link("month/forcing", step); at(step)
    """,
    "mkdir next; echo 1 >next/forcing",
)
scene.save()
scene.step("saved", "one")
scene.script("echo 2 >new; mv new month/forcing")
scene.step("one", "two")
CONTROL or scene.lose()
scene.right_or_stopped(
    "1 2",
    found=lambda: " ".join(
        (scene.cwd / it).read_text().strip() for it in ("one", "two")
    ),
)
