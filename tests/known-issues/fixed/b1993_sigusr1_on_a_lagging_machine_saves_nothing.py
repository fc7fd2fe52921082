#!/usr/bin/env python3
"""SIGUSR1 goes to a spare that is cut off, and has missed a snapshot. When it is back, the job "suspends" with no new snapshot
and no warning. With `control` it is cut off only after that snapshot.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from cluster import *
from rig import broken, held

c = Cluster(2, 2, "--interval 10m", late=[3])
c.settle()
spare = [it for it in c.spares() if it != c.coordinator()][-1]
CONTROL or (c.cut(spare), time.sleep(3))
old = c.snapshot()
CONTROL and c.cut(spare)
saved = time.time()
time.sleep(2)
asked = time.time()
c.machines[spare].process.send_signal(signal.SIGUSR1), time.sleep(0.5), c.mend(spare)
soon(lambda: not c.alive(), 90)
codes = [it.process.poll() for it in c.machines.values()]
c.story(asked)
set(codes) == {75} or void(f"exit codes {codes}")
if c.events("snapshot_committed", since=asked):
    held("it has saved")
broken(f"all have returned 75, but the {steps_since(saved)} steps since snapshot {old} are not saved")
