#!/usr/bin/env python3
"""B1220; P8: ranks that nearly fill their memory still get their snapshots. Needs root.

Two ranks of 300 MB rewrite it without a rest, on a machine whose control group has 690 MB.

`control`: it has 1,500 MB.
"""

import atexit
import os
import sys
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from cluster import CONTROL, LOAD, Cluster, soon
from rig import broken, held

memberships = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().split())
if "memory" in memberships:
    own = Path(f"/sys/fs/cgroup/memory{memberships['memory']}")
    parent, limit = own, "memory.limit_in_bytes"
else:
    own = Path(f"/sys/fs/cgroup{memberships['']}")
    parent, limit = own.parent, "memory.max"
group = parent / f"cutline-b1220-{os.getpid()}"


def remove_group():
    with suppress(OSError):
        group.rmdir()
    return not group.exists()


class Limited(Cluster):
    def start(self, number, more=""):
        ((group if number == 0 else own) / "cgroup.procs").write_text("0")
        super().start(number, more)
        (own / "cgroup.procs").write_text("0")


group.mkdir()
atexit.register(soon, remove_group, 10)
(group / limit).write_text(str((1500 if CONTROL else 690) << 20))
cluster = Limited(3, 0, "--interval 3s", f"-n 2 {LOAD} 300 0 : -n 4 {LOAD} 1 0")
ended = lambda: cluster.events("snapshot_committed", "snapshot_aborted")
soon(lambda: len(ended()) >= 4, 120)
commits = len(cluster.events("snapshot_committed"))
is_well = commits == len(ended()) >= 4 and not cluster.events("restore_started") and cluster.finish()
(held if is_well else broken)(f"{commits} commits; aborts: {[it['reason'] for it in cluster.events('snapshot_aborted')]}")
