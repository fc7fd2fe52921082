#!/usr/bin/env python3
"""B1168, B1571: a job goes on although its file has been wiped from `$TMPDIR` between two commands.

Forms: plain, with no archive; asked, with one, after `files --settled`, when a script may have taken the file. That run
stops, and goes on in an empty directory. `control`: nothing is wiped.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene, form, fresh, void

MODEL = 'sums = os.environ["TMPDIR"] + "/sums"; write(sums, "1 "); at("saved"); write(sums, "2 ", "a"); say(read(sums))'
temporary, asks = fresh(), form("plain", "asked") == "asked"
scene = Scene(MODEL, options=f"--archive {fresh()}/archive" * asks, env={**os.environ, "TMPDIR": str(temporary)})
scene.save()
asks and scene.job.ask("files", "--settled")
scene.job.ask("suspend")
scene.job.wait(30) == 75 or void("not suspended")
CONTROL or scene.script(f"rm -rf {temporary}/*")
scene.again()
if asks and scene.finish() == 65 and "sums" in scene.job.said() and "an empty $TMPDIR" in scene.job.said():
    scene.script(f"find {temporary} -mindepth 1 -delete")
    scene.again()
scene.goes_on("1,2")
