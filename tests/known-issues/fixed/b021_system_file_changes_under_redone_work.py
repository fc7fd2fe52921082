#!/usr/bin/env python3
"""B21: redone work reads what the lost work read, also from a directory of the operating system's. Needs root.

This case has a /run of its own.

`control`: the file lies elsewhere.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import fresh
from scene import CONTROL, Scene, own_mounts, shell

own_mounts()
shell("mount -t tmpfs none /run")
place = fresh() if CONTROL else "/run"
scene = Scene(f'at("saved"); say(read("{place}/co2")); at("used")', f"echo 280 >{place}/co2")
scene.save()
scene.step("saved", "used")
scene.script(f"echo 560 >{place}/new; mv {place}/new {place}/co2")
scene.lose()
scene.right_or_stopped("280")
