#!/usr/bin/env python3
"""B1552: a huge sparse file in a `$TMPDIR` that travels keeps the job from being saved.

`control`: the file has one mebibyte.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene, broken, fresh, held

MODEL = f'open(os.environ["TMPDIR"] + "/sparse", "w").truncate({1 << (20 if CONTROL else 40)}); at("saved")'
scene = Scene(MODEL, options=f"--archive {fresh()}/archive", env={**os.environ, "TMPDIR": str(fresh())})
scene.reach("saved")
held("it has been saved") if scene.try_snapshot() else broken("no commit in 20 s, for a file without a byte of data")
