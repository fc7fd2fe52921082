#!/usr/bin/env python3
"""B1347: a job that was killed resumes on another network, also while the old one is down. Needs root.

Three machines have two networks, and the job uses ib0. It is killed, ib0 fails, and the job is resumed without `--interface ib0`.

`control`: ib0 still works.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from cluster import CONTROL, Cluster, sh
from rig import broken, held

sh("ip link add name br1 up type bridge")


class TwoNetworks(Cluster):
    def wire(self, i):
        super().wire(i)
        sh(
            f"ip link add name w{i} up master br1 type veth peer name ib0 netns m{i};"
            f"ip -n m{i} address add 10.1.0.{i + 10}/24 dev ib0; ip -n m{i} link set ib0 up"
        )


cluster = TwoNetworks(2, 1, "--interval off", each=lambda *_: "--interface ib0")
cluster.settle()
for machine in cluster.machines.values():
    machine.stop()
CONTROL or sh("ip link set br1 down")
cluster.each, since = lambda *_: "", time.time()
for number in range(3):
    cluster.start(number)
if cluster.first("restore_finished", since, 35):
    held(f"it has resumed after {time.time() - since:.0f} s")
broken(f"no restore in 35 s: {cluster.last_words()}")
