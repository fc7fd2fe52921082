#!/usr/bin/env python3
"""B1581: the ranks have exited, and the job's end waits for room among the kept files. Then the job is told to stop."""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import broken, void
from scene import Disk, Scene, shell

disk = Disk("32M")
scene = Scene(
    'say(1); at("saved"); say(2); write("hist", "2" * 100000); at("two"); say(3)',
    options=f"--kept-files {disk.run}",
)
scene.save()
scene.step("saved", "two")
shell("for n in $(seq 5); do cat /dev/zero >hog.$n || true; sync -f .; done 2>/dev/null", disk.top)
scene.lose()
(scene.cues / "go").touch()
scene.job.until(lambda: "has no room" in scene.job.said()) or void(f"no wait: {scene.last_words()}")
scene.job.process.send_signal(signal.SIGUSR1)
code = scene.job.wait(150)
code == 75 or broken(f"code {code}: {scene.last_words()}")
shell("rm hog.*", disk.top)
scene.again()
scene.goes_on("1 2 3")
