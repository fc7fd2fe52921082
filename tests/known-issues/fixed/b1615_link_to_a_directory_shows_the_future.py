#!/usr/bin/env python3
"""B1615: redone work gets the old files if a link has been pointed elsewhere, or the run stops.

A script stages each month in a directory of its own, and points the link `current` there. The model lists `current`, and reads
what it finds. After three months a node is lost. Every plain run gives "1 2 3".

`cd`: the model changes to `current`, and reads a file there. `openat`: it opens the directory first. `path`: it opens `current/forcing`,
which holds. `control`: no node is lost.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import void
from scene import CONTROL, Scene, form

FORMS = {
    "glob": 'value = read(glob.glob("current/*.nc")[0])',
    "cd": 'os.chdir("current"); value = read("forcing"); os.chdir("..")',
    "openat": 'value = int(os.read(os.open("forcing", 0, dir_fd=os.open("current", os.O_DIRECTORY)), 1))',
    "path": 'value = read("current/forcing")',
}
STAGE = "mkdir m{0}; echo {0} >m{0}/{0}.nc; echo {0} >m{0}/forcing; ln -sfn m{0} current"
scene = Scene(f'for step in "saved", "one", "two": at(step); {FORMS[form(*FORMS)]}; say(value)\nat("three")', STAGE.format(1))
scene.save()
scene.step("saved", "one")
scene.script(STAGE.format(2))
scene.step("one", "two")
scene.script(STAGE.format(3))
scene.step("two", "three")
scene.result() == "1 2 3" or void(f"before the loss, the model has said {scene.result()!r}")
CONTROL or scene.lose()
scene.right_or_stopped("1 2 3")
