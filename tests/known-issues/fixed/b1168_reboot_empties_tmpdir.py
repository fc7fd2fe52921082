#!/usr/bin/env python3
"""B1168: a job on one machine finds its temporary files again, also with neither an archive nor a batch system.

The model collects its terms in a file in `$TMPDIR`. It is suspended, that directory is emptied as by a reboot, and the job is resumed.

`control`: the directory is left alone.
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
    env={**os.environ, "TMPDIR": str(temporary)},
)
scene.reach("saved")
scene.job.ask("suspend")
scene.job.wait(30) == 75 or void(f"no suspension: {scene.last_words()}")
CONTROL or scene.script(f"find {temporary} -mindepth 1 -delete")
scene.again()
scene.goes_on("1,2")
