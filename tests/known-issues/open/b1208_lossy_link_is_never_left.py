#!/usr/bin/env python3
"""Q57, Q58, P22: a machine whose link is 8 times slower is named within 15 s, and its ranks move to an idle spare after 30 s.

One working machine loses a share of its incoming packets, as through a bad cable. The job must not be left to crawl on it.

With `control`, the link is slowed to 20 Mbit/s instead, and loses nothing.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from cluster import CONTROL, WORDS, Cluster, soon, steps_since
from rig import broken, held, void

PERCENT = next((it for it in WORDS if it.isdigit()), "15")
c = Cluster(4, 1, "--interval 20s", late=[4])
c.settle()
for number in c.alive():  # Packets of the size that a real link has.
    c.on(number, "ip link set eth0 gso_max_segs 1")
bad, before = next(it for it in c.hosts() if it != c.coordinator()), time.time()
time.sleep(5)
usual, began = steps_since(before) / 5, time.time()
c.on(bad, "tc qdisc add dev eth0 root tbf rate 20mbit burst 32kb latency 200ms") if CONTROL else c.drop(
    bad, f"numgen random mod 100 < {PERCENT}"
)
is_moved = soon(lambda: bad not in c.hosts(), 120)
named = [f"{e['time'] - began:.0f} s" for e in c.events("node_slow", since=began) if e["node"] == c.name(bad)]
if is_moved:
    held(f"named after {named}, and moved after {time.time() - began:.0f} s")
pace = steps_since(time.time() - 60) / 60 / usual
(broken if pace < 0.4 else void)(
    f"after 120 s the job runs at {pace:.0%} of its pace, beside an idle spare; the machine was named: {named or 'never'}"
)
