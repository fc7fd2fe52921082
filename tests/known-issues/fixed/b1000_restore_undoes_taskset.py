#!/usr/bin/env python3
"""B1000: a model behind `taskset` counts as many processors after a restore as before.

`control`: no node is lost.
"""
import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Job, broken, fresh, held, void
from scene import CONTROL

cues, cores = fresh(), os.sched_getaffinity(0)
len(cores) > 1 or void("this needs two cores")
(cues / "model.sh").write_text(f"echo ready; until [ -e {cues}/go ]; do :; done; nproc\n")
job = Job(f"--interval off --exclude {cues}", f"-n 1 taskset -c {max(cores)} bash {cues}/model.sh")
job.until(lambda: "ready" in job.out.read_text()) or void(job.said()[-300:])
job.ask("snapshot")
job.nth("snapshot_committed")
if not CONTROL:
    restores = len(job.events("restore_finished"))
    os.kill(job.rank(0)["pid"], signal.SIGKILL)
    job.nth("restore_finished", restores + 1)
(cues / "go").touch()
job.wait(60) == 0 or void(job.said()[-300:])
count = job.out.read_text().split()[-1]
(held if count == "1" else broken)(f"the model counts {count}")
