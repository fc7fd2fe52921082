#!/usr/bin/env python3
"""Q8, P14: the same command resumes after a kill. Needs root.

Four hosts of a PBS job have two networks, and cutline chooses ib0. The command is interrupted, a spare dies, and the same command is run again.
It now chooses the other network, because one host has not answered. The three others have the commit and the ledger.
With `control` both commands have --interface ib0. With `named`, on a --join cluster, only the first has it.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from cluster import CONTROL, CUES, LOAD, WORDS, Cluster, sh
from rig import CUTLINE, Job, broken, fresh, held, void

sh("ip link add name br1 up type bridge")


class TwoNetworks(Cluster):
    def wire(self, i):
        sh(f"ip netns add m{i}; ip -n m{i} link set lo up")
        for bridge, outer, inner, net in ("br1", "w", "ib0", 1), ("br0", "v", "eth0", 0):
            sh(
                f"ip link add name {outer}{i} up master {bridge} type veth peer name {inner} netns m{i};"
                f"ip -n m{i} address add 10.{net}.0.{i + 10}/24 dev {inner}; ip -n m{i} link set {inner} up"
            )
        self.homes[i] = fresh()


if "named" in WORDS:
    flag = ["--interface ib0"]
    cluster = TwoNetworks(2, 1, "--interval 3s", each=lambda *_: flag[0])
    cluster.need("snapshot_committed")
    [it.stop() for it in cluster.machines.values()]
    flag[0], since = flag[0] * CONTROL, time.time()
    [cluster.start(it) for it in range(3)]
    held("it has resumed") if cluster.first("restore_finished", since, 90) else broken(
        f"no restore in 90 s: {cluster.last_words()}"
    )

tools, cwd, home, wiring = fresh(), fresh(), fresh(), TwoNetworks.__new__(TwoNetworks)
wiring.homes = {}
[wiring.wire(it) for it in range(4)]
(tools / "nodes").write_text("".join(f"10.0.0.{10 + it}\n" for it in range(4)))
# A stand-in for LSF's or ssh's way to a host, which enters that host's network namespace.
(tools / "blaunch").write_text(
    f'#!/bin/sh\n[ -e {tools}/down.$1 ] && echo "no route to $1" >&2 && exit 255\n'
    f'TMPDIR={fresh()} exec ip netns exec m$((${{1##*.}} - 10)) sh -c "$2"\n'
)
(tools / "blaunch").chmod(0o755)
(tools / "cutline").write_text(f'#!/bin/sh\nexec ip netns exec m0 {CUTLINE} "$@"\n')
(tools / "cutline").chmod(0o755)


def run():
    options = (
        f"--ssh {tools}/blaunch --spares 2 --interval 3s --shared {cwd} --exclude {CUES} {'--interface ib0' * CONTROL}"
    )
    return Job(
        options,
        f"-n 2 {LOAD} 4 20000",
        cwd,
        home,
        executable=tools / "cutline",
        env={**os.environ, "PBS_NODEFILE": f"{tools}/nodes"},
    )


job = run()
job.nth("snapshot_archived", 2)
CONTROL or "talk over ib0" in job.said() or void(f"ib0 was not chosen: {job.said()}")
job.process.send_signal(signal.SIGINT)
job.wait() == 130 or void("it was not interrupted")
(tools / "down.10.0.0.13").touch()
job = run()
resumed = job.until(lambda: job.events("restore_finished"), 120)
job.process.send_signal(signal.SIGINT), job.wait(30)
held("it has resumed") if resumed else broken(
    f"no restore in 120 s: {[it for it in job.said().splitlines() if 'talk over' in it or 'waiting' in it][:3]}"
)
