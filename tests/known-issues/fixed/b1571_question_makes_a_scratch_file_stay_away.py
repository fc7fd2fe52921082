#!/usr/bin/env python3
"""P19: somebody has once looked at `files --settled`. The job is suspended, and its script cleans up with `rm -rf $TMPDIR/*`.
The resume must take the model's scratch file from the snapshot, or stop.

Forms: settled; confirm (for a file in the working directory). control: nobody asks.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene, form, fresh, void

MODEL = """
sums = os.environ["TMPDIR"] + "/sums"
write(sums, "1 "), write("january", "output")
at("saved")
write(sums, "2 ", "a"), say(read(sums))
"""
temporary = fresh()
scene = Scene(MODEL, options=f"--archive {fresh()}/archive", env={**os.environ, "TMPDIR": str(temporary)})
scene.save()
if form("settled", "confirm") == "confirm":
    CONTROL or scene.script(f"${{CUTLINE:-cutline}} confirm --dir {scene.job.dir} --now -- test -e january")
else:
    CONTROL or scene.job.ask("files", "--settled")
scene.job.ask("suspend"), scene.job.wait(30) == 75 or void("not suspended")
scene.script(f"rm -rf {temporary}/*")
scene.again()
scene.right_or_stopped("1,2")
