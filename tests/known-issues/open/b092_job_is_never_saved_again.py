#!/usr/bin/env python3
"""B92: a job must go on being saved, or be stopped. It must not run on unprotected, so that a loss takes all its work.

After a first commit, the model starts a child that stays: a `gzip` into which it pipes its output. A snapshot is due every second.
The job is watched for 45 s, which is 45 intervals and over twenty times its `--rank-timeout`.

`control`: there is no child.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import broken, held, void
from scene import CONTROL, Scene

act = 'packer = subprocess.Popen("gzip >output.gz", shell=True, stdin=subprocess.PIPE)'
scene = Scene(f'at("saved"); {"pass" if CONTROL else act}; at("working")', options="--rank-timeout 2s", interval="1s")
scene.save()
scene.step("saved", "working")
commits = lambda: len(scene.job.events("snapshot_committed"))
before = commits()
before or void("no commit is among the events")
if scene.job.until(lambda: commits() >= before + 2, 45):
    held("snapshots go on committing")
code = scene.job.process.poll()
(held if code in (2, 65) and not CONTROL else broken)(
    f"no commit in 45 s, and the exit code is {code}: {scene.last_words()}"
)
