#!/usr/bin/env python3
"""P14, Q36; ledger.md: the ledger's members "are put in different failure domains where possible".

Five machines in three racks (a, b, c, a, b), so each rack has one vote. The disk of rack c's spare slows down to 0.5 MB/s, and is named.
Then the rack with the most votes is lost (a, if they are even). The other three machines must carry on.

With `control` the disk stays quick. Needs a loop device, and cgroup v1's blkio.
"""

import atexit
import os
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from cluster import CONTROL, Cluster, sh
from rig import SCRATCH, broken, held, void

RACKS, SLOW = "abcab", 2
own = next(it.split(":")[2] for it in Path("/proc/self/cgroup").read_text().split() if ":blkio:" in it)
group = Path(f"/sys/fs/cgroup/blkio{own}/{SCRATCH.name}")
group.mkdir(), atexit.register(lambda: (time.sleep(1), group.rmdir()))


class Racks(Cluster):
    def start(self, number, more=""):
        home = self.homes[number]
        sh(f"mkfs.ext4 -q -m0 {home}.img 600M; mount -o loop,noinit_itable {home}.img {home}")
        atexit.register(subprocess.call, ["umount", "-l", home])
        super().start(number, more)


c = Racks(2, 3, "--interval 1h", each=lambda number, _: f"--domain {RACKS[number]}")
c.settle(), time.sleep(8)
votes = lambda: sorted(RACKS[it] for it in c.voters())
votes() == list("abc") and SLOW not in c.hosts() or void(f"votes in {votes()}, hosts {c.hosts()}")
began, device = time.time(), c.homes[SLOW].stat().st_dev
if not CONTROL:
    (group / "blkio.throttle.write_bps_device").write_text(f"{os.major(device)}:{os.minor(device)} 500000")
    for pid in c.machines[SLOW].pids():
        with suppress(OSError):
            (group / "cgroup.procs").write_text(str(pid))
    c.need("node_slow", began)
time.sleep(15)
before = votes()
rack = max("ab", key=before.count)
lost = c.kill(*(it for it in range(5) if RACKS[it] == rack))
restored = c.first("restore_finished", lost, 90)
c.story(began)
restored or print(c.machines[SLOW].said()[-700:])
(held if restored and c.finish() else broken)(
    f"votes in {before}; without rack {rack}: " + (f"restored in {restored['time'] - lost:.0f} s" if restored else "no restore in 90 s")
)
