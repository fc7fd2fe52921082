#!/usr/bin/env python3
"""B1104: going back either works, or is refused while the newest commit is still usable.

Between two commits the model reads a small input, which it has had open since before the first, and closes it. The user then edits that file in place,
and goes back to the first commit. If that stops, the command without `--from` must still bring the job to its end.

`control`: the input is not edited.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import fresh, void
from scene import CONTROL, Scene

scene = Scene(
    """
    fd = os.open("forcing", os.O_RDONLY); at("saved")
    say(os.read(fd, 1).decode()); os.close(fd); at("newest")
    """,
    "echo 1 >forcing",
    f"--keep 2 --archive {fresh()}",
)
older = scene.save()
scene.step("saved", "newest")
scene.job.ask("suspend")
scene.job.wait(30) == 75 or void(f"no suspension: {scene.last_words()}")
CONTROL or scene.script("printf 2 1<>forcing")
scene.again(f"--from {older}")
if scene.finish() != 0:
    # The edit is a changed input to the newest commit too. The older one would now read 2.
    scene.again("--resume")
scene.goes_on("1")
