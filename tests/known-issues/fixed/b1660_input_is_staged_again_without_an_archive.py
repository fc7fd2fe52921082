#!/usr/bin/env python3
"""B1660: with neither an archive nor a batch system, an input that is staged again takes the place of the job's file.

A script puts the first term into `$TMPDIR` before each command, and the model appends to that file.

`control`: it does so only before the first.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import fresh, void
from scene import CONTROL, Scene

temporary = fresh()
scene = Scene(
    """
    terms = os.environ["TMPDIR"] + "/terms"
    write(terms, "1\\n", "a"); at("saved")
    write(terms, "2\\n", "a"); say(read(terms))
    """,
    f"echo 0 >{temporary}/terms",
    env={**os.environ, "TMPDIR": str(temporary)},
)
scene.reach("saved")
scene.job.ask("suspend")
scene.job.wait(30) == 75 or void(f"no suspension: {scene.last_words()}")
CONTROL or scene.script(f"echo 0 >{temporary}/terms")
scene.again()
scene.goes_on("0,1,2")
