#!/usr/bin/env python3
"""B423: if an open input is edited in place, the next loss stops the run with its commit intact, and both cures work.

The model has a forcing file open. After a commit somebody edits a part of it in place, and then a node is lost.

Forms: accept, with `--resume`; undo, which puts the old bytes back.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import Scene, broken, form

MODEL = 'file = os.open("forcing", os.O_RDONLY); at("saved"); say(os.pread(file, 1, 1 << 20).decode())'
accepts = form("accept", "undo") == "accept"
scene = Scene(MODEL, "head -c 2M /dev/zero | tr '\\0' 7 >forcing; touch -d 2001-01-01 forcing; cp -p forcing original")
scene.save()
scene.script("printf 8 | dd of=forcing bs=1 seek=1M conv=notrunc status=none")
scene.lose() and broken("the run has gone on")
is_told = scene.job.wait() == 65 and all(it in scene.job.said() for it in ("forcing", "--resume", "put the version"))
(is_told and scene.is_restorable()) or broken(scene.last_words())
accepts or scene.script("cp -p original forcing")
scene.again("--resume" * accepts)
scene.goes_on("8" if accepts else "7")
