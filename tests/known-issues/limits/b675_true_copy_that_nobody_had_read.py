#!/usr/bin/env python3
"""B675: four machines have the same ../data/input on their own disks. That of rank 0 is lost before anything has been read
from there, and the run has to go on.
"""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

command = model('stage(1); close(open("../data/input", O_RDONLY));').replace("-n 2", "-n 3")


def start(number):
    top = fresh()
    (top / "run").mkdir(), (top / "data").mkdir(), (top / "data/input").write_text("2")
    return machine(number, "--nodes 3 --spares 1", command, top / "run")


machines = [start(number) for number in (1, 2, 3)]
reach(machines[0], 1)
machines.append(job := start(4))
job.until(lambda: any(it["node"] == job.name for it in events(machines, "node_up"))) or void("the spare has not joined")
await_ledger(job)
host = [it["node"] for it in events(machines, "rank_started") if it["rank"] == 0][-1]
next(it for it in machines if it.name == host).stop()
job.until(lambda: events(machines, "restore_finished")) or void("no restore")
[code] = finish(job)
if code == 65 and "data/input" in job.said():
    broken("the run has stopped at a true copy")
held("the run has ended") if code == 0 else void(f"exit {code}: {job.said()[-300:]}")
