#!/usr/bin/env python3
"""B2012 (Q24, Q96, P14): after an upgrade, a machine that was down at the last job's end joins the next job.

`late`: it comes when that job runs, and another machine then dies. `together`: all start at once, and must run the new build.
`control`: this build has run the first job too.
"""

import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import time

import rig
from cluster import BEAT, Cluster, sh
from rig import broken, fresh, held, void
from scene import CONTROL, form

NEW, is_late = rig.CUTLINE, form("late", "together") == "late"
# A note in the command makes it a build of its own.
old = fresh()
(old / "bin").mkdir(), (old / "note").write_text("old"), (old / "lib").symlink_to(Path(NEW).resolve().parents[1] / "lib")
sh(f"objcopy --strip-debug --add-section=.build={old}/note {NEW} {old}/bin/cutline")
rig.CUTLINE = NEW if CONTROL else f"{old}/bin/cutline"
cluster = Cluster(2, 1, "--interval off")
cluster.settle()
[away] = cluster.spares()
cluster.need("node_lost", cluster.kill(away))
cluster.finish() or void("the first job has not ended")
Path(BEAT + ".end").unlink(), (cluster.cwd / "steps").unlink()
rig.CUTLINE, since = NEW, cluster.mend(away)
is_late or (cluster.start(away), time.sleep(3))
[cluster.start(it) for it in range(3) if it != away]
cluster.need("rank_started", since)
if not is_late:
    builds = {os.readlink(f"/proc/{it.process.pid}/exe") for it in cluster.machines.values()}
    (held if builds == {os.path.realpath(NEW)} else broken)(f"the new job is run by {builds}")
time.sleep(2), cluster.start(away), time.sleep(25), cluster.snapshot()
if cluster.first("restore_finished", cluster.kill(cluster.host(1)), 45):
    held("the machine has joined, and taken the lost ranks")
broken(f"no restore: {cluster.machines[away].said()[-450:]}")
