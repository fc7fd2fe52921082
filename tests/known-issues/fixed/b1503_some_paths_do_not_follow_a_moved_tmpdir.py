#!/usr/bin/env python3
"""On one machine, after $TMPDIR has moved, symbolic links, statfs and the reading of extended attributes still go to the old path.

Forms: link (0 with a wrong result), copy (shutil.copy2), mkdir (mkdir -p), room (statvfs). control: the emptied $TMPDIR keeps its name.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene, form, fresh, void

USES = {
    "link": 'say(read("restart") if exists("restart") else "cold-start")',
    "copy": 'say(read(shutil.copy2(top + "/d/restart", "copy")))',
    "mkdir": 'os.system("mkdir -p $TMPDIR/e; cat $TMPDIR/d/restart >$TMPDIR/e/f; cat $TMPDIR/e/f >result")',
    "room": 'shutil.disk_usage(top), say("warm")',
}
MODEL = f"""
import shutil
top = os.environ["TMPDIR"]
os.mkdir(top + "/d"), write(top + "/d/restart", "warm"), os.symlink(top + "/d/restart", "restart")
at("saved")
{USES[form(*USES)]}
"""
first = fresh()
second, environment = first if CONTROL else fresh(), {**os.environ, "TMPDIR": str(first)}
scene = Scene(MODEL, options=f"--archive {fresh()}/archive", env=environment)
scene.reach("saved"), scene.job.ask("suspend")
scene.job.wait() == 75 or void("no suspension")
scene.script(f"rm -r {first}; mkdir -p {second}")
environment["TMPDIR"] = str(second)
scene.again()
scene.right_or_stopped("warm")
