#!/usr/bin/env python3
"""B1913: a spare's stale input beside the working directory must not get into the result.

Four machines have ../data/input on their own disks. Once the job has started, and before it has read anything there, a script replaces the file
on the three that have ranks. Rank 0 reads the new one, and its machine is lost before the first commit.

`flag`: after a commit the script makes a flag on those three, and rank 0 sees it.
`tidied`: the script removes a left-over flag on all four, and the job has to go on.
`control`: no machine is lost.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import form
from stages import (
    CONTROL,
    await_ledger,
    broken,
    events,
    finish,
    fresh,
    go,
    held,
    machine,
    model,
    reach,
    snapshot,
    void,
)

FORM = form("replaced", "flag", "tidied")
SCRIPT, USE = {
    "replaced": ("echo new >data/next; mv data/next data/input", "cat ../data/input"),
    "flag": ("touch data/flag", "test -e ../data/flag && echo new || echo old"),
    "tidied": ("rm data/STOP", "test -e ../data/STOP && echo old || echo new"),
}[FORM]
command = model(f'stage(1); system("({USE}) >result"); stage(2);').replace("-n 2", "-n 3")


def start(number):
    top = fresh()
    subprocess.check_call("mkdir run data; echo old >data/input; touch data/STOP", shell=True, cwd=top)
    return machine(number, "--nodes 3 --spares 1", command, top / "run")


def host():
    name = [it["node"] for it in events(machines, "rank_started") if it["rank"] == 0][-1]
    return next(it for it in machines if it.name == name)


machines = [start(number) for number in (1, 2, 3)]
reach(machines[0], 1)
machines.append(spare := start(4))
spare.until(lambda: any(it["node"] == spare.name for it in events(machines, "node_up"))) or void("the spare has not joined")
await_ledger(spare)
FORM == "flag" and snapshot(machines[0])
for it in machines if FORM == "tidied" else machines[:3]:
    subprocess.check_call(SCRIPT, shell=True, cwd=it.cwd.parent)
go(1), reach(spare, 2)
if not CONTROL:
    host().stop()
    spare.until(lambda: events(machines, "restore_finished")) or void("no restore")
[code] = finish(spare)
if code == 65:
    (broken if FORM == "tidied" else held)(f"a stop: {spare.said().splitlines()[-1][:300]}")
code == 0 or void(f"exit {code}: {spare.said()[-300:]}")
found = (host().cwd / "result").read_text().strip()
(held if found == "new" else broken)(f"exit 0 with {found!r}, where mpirun gives 'new'")
