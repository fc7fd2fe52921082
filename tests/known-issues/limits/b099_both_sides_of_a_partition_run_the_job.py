#!/usr/bin/env python3
"""B99; P16: only one side of a partition runs the job.

A job is declared for two machines, but four are started, each with its own disk. The network parts them into two pairs, each with
one of the machines in `--join`. Both pairs run the job, and all four return 0. Needs root, for a network namespace on each side.

`control`: the network is whole.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *
import ctypes

NEW_NETWORK = 0x40000000
command, machines = model('append("result", 1); stage(1);'), []
for side in (1, 3), (2, 4):
    if not (CONTROL and machines):
        ctypes.CDLL(None).unshare(NEW_NETWORK) == 0 or void("no network namespace can be made")
        subprocess.run("ip link set lo up".split(), check=True)
    machines += [machine(number, "--nodes 2 --wait 20s", command, fresh()) for number in side]
reach(machines[0], 1)
machines[0].until(lambda: len({it["node"] for it in events(machines, "node_up")}) == 4, 20)
codes = finish(*machines)

runs = sum((it.cwd / "result").exists() for it in machines)
if runs == 2 and codes == [0] * 4:
    broken("both sides have run the job, and all four machines return 0")
held("the job has run once") if runs == 1 else void(f"{runs} runs, exit {codes}: {machines[0].said()[-300:]}")
