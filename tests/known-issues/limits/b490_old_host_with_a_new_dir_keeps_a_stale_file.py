#!/usr/bin/env python3
"""B490; P12: no machine keeps a file of a block that has ended on another disk.

Machines have their own disks. The job is suspended into its archive with half a history file written. The next allocation has new
--dirs, and the machine that wrote the file comes last and is the spare. The job ends with 0, and the spare keeps its half.

`control`: the machines have their old --dirs.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

command = model('append("history", 1); stage(1); append("history", 2);')
archive, cwds, homes = fresh(), {n: fresh() for n in (1, 2, 3, 4)}, {n: fresh() for n in (1, 2, 3, 4)}


def start(number, seeds):
    return machine(number, f"--nodes 2 --spares 1 --archive {archive}", command, cwds[number], homes[number] if CONTROL else None, seeds)


first = [start(number, (1, 2)) for number in (1, 2)]
reach(first[0], 1)
first[0].ask("suspend")
[it.wait(60) for it in first] == [75, 75] or void(f"no suspension: {first[0].said()[-300:]}")
writer = 1 if (cwds[1] / "history").exists() else 2
second = [start(number, (3, 4)) for number in (3, 4)]
second[0].until(lambda: events(second, "restore_finished")) or void(f"no resume: {second[0].said()[-300:]}")
spare = start(writer, (3, 4))
spare.until(lambda: any(it["node"] == spare.name for it in events(second, "node_up"))) or void(f"the spare has not joined: {spare.said()[-300:]}")
finish(*second, spare) == [0, 0, 0] or void(f"the job has failed: {second[0].said()[-300:]}")

left = cwds[writer] / "history"
broken("exit 0, and the spare keeps half a history file") if left.exists() and left.read_text() == "1\n" else held("the spare keeps no stale file")
