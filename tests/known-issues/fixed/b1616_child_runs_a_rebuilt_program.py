#!/usr/bin/env python3
"""B1616: redone work runs the tool that the lost work ran, or the run stops.

At each step the model runs a compiled tool in its working directory. Somebody who has seen step 1 builds it anew. After step 2 a node is lost.
Every plain run gives "1 2".

`script`: the tool is a shell script, which holds. `control`: no node is lost.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import void
from scene import CONTROL, Scene, form

FORMS = {
    "compiled": "echo 'int main() { return %d; }' | cc -xc - -o tool",
    "script": r"printf '#!/bin/sh\nexit %d\n' >next; chmod +x next; mv next tool",
}
build = FORMS[form(*FORMS)]
scene = Scene('for step in "saved", "one": at(step); say(subprocess.call("./tool"))\nat("two")', build % 1)
scene.save()
scene.step("saved", "one")
scene.script(build % 2)
scene.step("one", "two")
scene.result() == "1 2" or void(f"before the loss, the model has said {scene.result()!r}")
CONTROL or scene.lose()
scene.right_or_stopped("1 2")
