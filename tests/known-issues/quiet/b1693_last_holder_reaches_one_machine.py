#!/usr/bin/env python3
"""B1693; P14: a restore gets a piece whose last holder reaches any one healthy machine. Needs root.

Both holders of a piece die. One comes back, and reaches the ledger and a single node, which is the last of the roster.

`control`: it reaches all.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from cluster import CONTROL, PORT, Cluster
from rig import broken, held, void

cluster = Cluster(3, 4, "--interval off")
cluster.settle()
coordinator, voters = cluster.coordinator(), set(cluster.voters())
pairs = [it for it in map(cluster.holders, range(3)) if len(it) == 2 and coordinator not in it]
pairs = [it for it in pairs if len(voters & set(it)) < 2] or void("no pair of holders can be spared")
back, gone = sorted(pairs[0], key=lambda it: it in voters)
since = cluster.kill(back, gone)
cluster.need("restore_refused", since)
roster = []
for event in cluster.machines[coordinator].events("node_up", "node_lost"):
    number = cluster.number(event["node"])
    if event["event"] == "node_up":
        roster.append(number)
    else:
        roster[roster.index(number)] = roster[-1]
        roster.pop()
CONTROL or cluster.drop(back, *(f"ip saddr != {cluster.ip(roster[-1])} tcp {it} {PORT}" for it in ("sport", "dport")))
cluster.mend(back)
cluster.start(back)
has_restored = cluster.first("restore_finished", since, 100)
took = time.time() - since
has_ended = has_restored and cluster.finish(120)
cluster.story(since)
has_restored or broken("no restore in 100 s")
held(f"restored after {took:.0f} s") if has_ended else broken("the job has not ended rightly")
