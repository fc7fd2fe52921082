#!/usr/bin/env python3
"""B1183: a look that failed with `EACCES` in lost work fails again in redone work.

At each of two steps the model looks for a flag in a directory that it may not enter. A script that has seen step 1 opens the directory.
Then a node is lost. Every plain run gives "False True".

`control`: no node is lost.
"""

import ctypes
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import void
from scene import CONTROL, Scene

# Without these capabilities, modes bind the programs that root starts too.
PR_CAPBSET_DROP, CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH = 24, 1, 2
if os.geteuid() == 0:
    for capability in CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH:
        ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, capability, 0, 0, 0)

scene = Scene(
    'at("saved"); say(exists("in/ready")); at("one"); say(exists("in/ready")); at("two")',
    "mkdir in; touch in/ready; chmod 0 in",
)
scene.save()
scene.step("saved", "one")
scene.script("chmod 755 in")
scene.step("one", "two")
scene.result() == "False True" or void(
    f"before the loss, the model has said {scene.result()!r}"
)
CONTROL or scene.lose()
scene.right_or_stopped("False True")
