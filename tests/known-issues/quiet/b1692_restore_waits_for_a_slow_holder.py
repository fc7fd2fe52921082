#!/usr/bin/env python3
"""B1692; P14: a restore does not wait for a very slow machine while the archive has the piece. Needs root.

The second copy of a piece of 32 MB lies behind a link of 2 Mbit/s, and the machine with the first one dies.

`control`: that link is well.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from cluster import CONTROL, LOAD, Cluster
from rig import broken, fresh, held, void

cluster = Cluster(3, 1, f"--interval off --archive {fresh()}/archive", f"-n 3 {LOAD} 32 20000")
cluster.settle()
cluster.need("snapshot_archived")
# A spare that held the piece would not have to fetch it.
blocks = [it for it in range(3) if set(cluster.holders(it)) <= set(cluster.hosts())] or void("the spare holds all")
host = cluster.host(blocks[0])
[holder] = set(cluster.holders(blocks[0])) - {host}
CONTROL or cluster.on(holder, "tc qdisc add dev eth0 root tbf rate 2mbit burst 32k latency 50ms")
since = cluster.kill(host)
has_restored = cluster.first("restore_finished", since, 100)
took = time.time() - since
cluster.story(since)
has_restored or broken("no restore in 100 s")
held(f"restored after {took:.0f} s") if cluster.finish() else broken("the job has not ended rightly")
