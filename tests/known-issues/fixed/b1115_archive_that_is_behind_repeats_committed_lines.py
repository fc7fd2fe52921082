#!/usr/bin/env python3
"""B1115: with `--output committed`, the log has only the surviving run's lines.

The model prints each step with its time. The archive fills up after the first commit. After the second the command is interrupted, and given again with
`--from archive` and an empty `--dir`, as in a job that is requeued on other machines.

`control`: the archive has room for both commits.
"""

import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import void
from scene import CONTROL, Scene
from stages import mount

disk = mount("-t tmpfs -o size=200M none")
scene = Scene(
    'for step, cue in enumerate(["saved", "two", "three"], 1): print(step, time.time(), flush=True); at(cue)',
    options=f"--output committed --archive {disk}/archive",
)
scene.save()
scene.job.nth("snapshot_archived")
CONTROL or scene.script(f"! cat /dev/zero >{disk}/filler 2>/dev/null")
scene.step("saved", "two")
scene.snapshot()
CONTROL and scene.job.nth("snapshot_archived", 2)


def printed():
    return " ".join(scene.job.out.read_text().split()[::2])


scene.job.until(lambda: printed() == "1 2", 10)
scene.job.process.send_signal(signal.SIGINT)
scene.job.wait(30) == 130 or void(f"it was not interrupted: {scene.last_words()}")
(disk / "filler").unlink(missing_ok=True)
shutil.rmtree(scene.job.dir)
scene.again("--from archive")
scene.right_or_stopped("1 2 3", found=printed)
