#!/usr/bin/env python3
"""B100; P11: after exit code 0, the job's directory is that of a plain run.

A machine is cut off from the file server while it creates a lock file. The job is restored without it, takes and gives up that lock,
and ends. This script stands in for that machine's client, which has left its ticket in the journal and sends its request when it returns.

`control`: no creation is under way.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import broken, held, void
from scene import CONTROL, Scene, file_server

place = file_server()
scene = Scene('say(1); at("saved"); write("lock", ""); os.unlink("lock")', cwd=place, options=f"--shared {place} --allow-memory-store")
scene.save()
if not CONTROL:
    scene.script('ln -s "$PWD/lock" "$(echo .cutline-*/incarnation.1/gate)/create.job.1.1.1.1.1.1.1.lost-machine"')
scene.lose() or held(f"the restore has stopped: {scene.last_words()}")
(scene.cues / "go").touch()
code = scene.job.wait(40)
code == 0 and not CONTROL or held(f"exit code {code}, with no request left to arrive unannounced")
"lost-machine" in scene.job.said() or void("the ticket has not been understood")
(place / "lock").touch(exist_ok=False)
broken("exit 0 while the lost machine could still create `lock`, which then stays")
