#!/usr/bin/env python3
"""A host has had SIGTERM. Just before its ranks are moved, a signal is forwarded. The move does not wait for the signal's
snapshot, as a drain would, and so the whole job stops with 65. With `control` there is no signal.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from cluster import *
from rig import broken, held

c = Cluster(2, 2, "--interval 10m", f"-n 2 {LOAD} 200 5000")
c.settle()
host = [it for it in c.hosts() if it != c.coordinator()][-1]
other = next(it for it in c.hosts() if it != host)
began = time.time()
c.machines[host].process.send_signal(signal.SIGTERM)
time.sleep(4.7)
CONTROL or c.machines[other].process.send_signal(signal.SIGURG)
soon(lambda: not c.alive() or c.events("restore_finished"), 90)
c.story(began)
codes = [it.process.poll() for it in c.machines.values()]
broken(f"exit codes {codes}") if 65 in codes else held("the job has gone on") if c.finish() else void(codes)
