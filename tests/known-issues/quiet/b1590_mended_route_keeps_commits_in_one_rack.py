#!/usr/bin/env python3
"""Q34; storage.md: a commit needs each piece "in as many failure domains as the group has".

Two hosts in rack a, two spares in rack b, and the site's etcd. For 40 s one host cannot reach rack b, and a snapshot is asked for. The network is
mended. 30 s later another snapshot commits, and then rack a is destroyed. Rack b must carry on.

With `control` there is no cut.
"""

import atexit
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from cluster import CONTROL, LOAD, WORDS, Cluster, sh
from rig import CUTLINE, broken, fresh, held, void

URL, QUIET = "http://10.0.0.1:2379", {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
LATER = int(next((it for it in WORDS if it.isdigit()), 30))
sh("ip address add 10.0.0.1/24 dev br0")
etcd = subprocess.Popen(["etcd", "--data-dir", fresh() / "d", "--listen-client-urls", URL, "--advertise-client-urls", URL], **QUIET)
atexit.register(etcd.kill), time.sleep(2)


class Racks(Cluster):
    def start(self, number, more=""):
        number == 2 and self.need("rank_started")
        super().start(number, more)


c = Racks(2, 2, f"--interval 1h --etcd {URL}", f"-n 2 {LOAD} 16 20000", lambda number, _: f"--domain {'aabb'[number]}")
for number in range(4):
    c.on(number, "tc qdisc add dev eth0 root tbf rate 200mbit burst 256kb latency 50ms")
c.settle()
c.hosts() == [0, 1] and c.coordinator() < 2 or void("another layout")
host, began = 1 - c.coordinator(), time.time()
CONTROL or c.drop(host, f"ip saddr {c.ip(2)}", f"ip saddr {c.ip(3)}")
asking = subprocess.Popen([CUTLINE, "snapshot", "--dir", c.machines[0].dir], **QUIET)
time.sleep(40)
CONTROL or c.on(host, "nft delete table inet fault")
time.sleep(LATER), asking.kill()
snapshot = c.snapshot()
lost = c.cut(0, 1)
for number, machine in c.machines.items():
    print(f"m{number}, rack {'aabb'[number]}:", sorted(it.name for it in machine.dir.glob("nodes/*/pieces/*/*.piece")))
c.kill(0, 1)
is_restored = c.first("restore_finished", lost, 30)
c.story(began)
(held if is_restored and c.finish() else broken)(
    f"snapshot {snapshot} committed {LATER} s after the network was mended; without rack a: {'restored' if is_restored else c.last_words()}"
)
