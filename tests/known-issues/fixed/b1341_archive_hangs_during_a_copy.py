#!/usr/bin/env python3
"""B1341: an archive that hangs does not keep the job from ending, also if the hang begins during a copy. Needs root, for a loop device.

Redone work makes an output again, of which a copy is kept in the archive. The archive's file system freezes as that copy begins.

`control`: it freezes before the loss.
"""

import atexit
import fcntl
import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import broken, held, void
from scene import CONTROL, Disk, Scene

FIFREEZE, FITHAW = 0xC0045877, 0xC0045878
disk = Disk("600M")
kept, top = disk.run / "kept-files", os.open(disk.top, os.O_RDONLY)
scene = Scene(
    """
    at("saved"); write("history", "1", "a"); at("half")
    write("history", "2" * (60 << 20), "a"); at("lost")
    """,
    options=f"--archive {disk.run} --kept-files {kept} --rank-timeout 10s",
)
job = scene.job


def freeze():
    fcntl.ioctl(top, FIFREEZE)
    atexit.register(fcntl.ioctl, top, FITHAW)


scene.save()
job.nth("snapshot_archived")
scene.go("half")
scene.step("saved", "lost")
scene.hold_all()
CONTROL and freeze()
restores = len(job.events("restore_finished"))
os.kill(job.rank(0)["pid"], signal.SIGKILL)
job.nth("restore_finished", restores + 1)
scene.step("saved", "half")
(scene.cues / "go").touch()
if not CONTROL:
    deadline = time.time() + 15
    while not (kept.exists() and any(kept.glob("*/made-again"))):
        time.time() < deadline or void(f"no copy has begun: {scene.last_words()}")
        time.sleep(0.001)
    freeze()
# The end waits 30 s for a hung archive. The command itself may outlast the job, which is B79.
ended = job.until(lambda: job.events("job_finished"), 42)
if not ended:
    broken(f"the job has not ended 42 s after its last step: {scene.last_words()}")
code = ended[0]["exit_code"]
(broken if code else held)(f"the job has ended with {code}")
