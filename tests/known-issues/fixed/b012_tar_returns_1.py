#!/usr/bin/env python3
"""B12: `tar` must not fail on a file that the model has finished. No machine is lost here.

After a snapshot, the model renames a finished history file to its final name. A script then packs it with `tar`, to a slow
device. The next commit removes cutline's hard link, which moves the file's `ctime`. tar says "file changed as we read it", and returns 1.

`control`: no snapshot commits while tar reads.
"""

import atexit
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import broken, held
from scene import CONTROL, Scene

scene = Scene("""
    write("draft", "1" * (2 << 20)); at("saved")
    os.rename("draft", "history"); at("closed")
""")
scene.save()
scene.step("saved", "closed")
time.sleep(1)
tar = subprocess.Popen(
    ["tar", "cf", "-", "history"], cwd=scene.cwd, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0
)
atexit.register(tar.kill)
tar.stdout.read(1)
CONTROL or scene.snapshot()
time.sleep(2)
said = tar.communicate()[1].decode().strip()
code = scene.finish()
(broken if tar.returncode or code else held)(f"the job has returned {code}, and tar {tar.returncode}: {said}")
