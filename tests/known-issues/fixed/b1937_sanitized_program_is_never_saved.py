#!/usr/bin/env python3
"""B1937; P8, P11, P21: a program that is built with -fsanitize=address is saved, or refused early.

`control`: it is built without.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Job, broken, build, held
from stages import CONTROL, CUES, FRAME

os.environ["ASAN_OPTIONS"] = "detect_leaks=0"
program = build(FRAME + "static void model(void) { stage(1); }", flags="-w" + " -fsanitize=address -static-libasan" * (not CONTROL))
job = Job(f"--interval 1s --exclude {CUES}", f"-n 2 {program}")
is_saved = job.until(lambda: job.events("snapshot_committed"), 45)
is_held = is_saved or job.process.poll() == 2
(held if is_held else broken)(f"{len(job.events('snapshot_aborted'))} aborts: {job.said()[-200:]!r}")
