#!/usr/bin/env python3
"""B1651: a script's delivery outlasts a loss, also over an input that the lost work has linked.

At each of two steps the model keeps that step's `forcing` under a link of its own. A script that has seen step 1 replaces the file.
A node is lost before step 2. In every plain run the two links hold "1 2".

`moved`: the model first renames the input's directory. `control`: no node is lost.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene, form

FIRST = "next" if form("plain", "moved") == "moved" else "month"
scene = Scene(
    f"""
    at("saved"); os.rename("{FIRST}", "month")
    for step in "one", "two":
        os.link("month/forcing", step); say(read(step)); at(step)
    """,
    f"mkdir {FIRST}; echo 1 >{FIRST}/forcing",
)
scene.save()
scene.step("saved", "one")
scene.script("echo 2 >new; mv new month/forcing")
CONTROL or scene.lose()
scene.right_or_stopped("1 2")
