#!/usr/bin/env python3
"""Q7, Q4: three machines with --pack. One dies, its block is packed, and it comes back, idle and well. A host with one block is drained.

With `control` nothing is packed: the idle machine is a spare from the start. Needs root.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from cluster import CONTROL, Cluster
from rig import broken, held, void

c = Cluster(3, int(CONTROL), "--pack --interval 10s")
c.settle()
if not CONTROL:
    lost = next(c.host(rank) for rank in (0, 1) if c.host(rank) != c.coordinator())
    began = c.kill(lost)
    c.need("restore_finished", began), c.mend(lost), c.start(lost), c.need("node_up", began), time.sleep(4)
hosts = [c.host(rank) for rank in range(3)]
hosts.count(hosts[2]) == 1 and c.spares() or void(f"the ranks are on {hosts}")
answer = c.machines[hosts[2]].ask("drain", c.name(hosts[2]), timeout=100)
(broken if answer.returncode else held)(
    f"ranks on {hosts}, idle {c.spares()}; drain returns {answer.returncode}: {answer.stderr.splitlines()[-1:]}"
)
