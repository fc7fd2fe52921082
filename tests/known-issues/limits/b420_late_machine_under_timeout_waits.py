#!/usr/bin/env python3
"""B420; P19: every machine's loop over the segments comes to its end.

Two machines and a spare run three segments, each command in a process group of its own, as under `timeout`. The spare is an hour late
for the second segment. (The time of its `ended.json` stands in for the hour.) Its second command joins the third segment, so its last
finds nobody, and waits.

`control`: all commands are in the group of their script.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

command, cwd, homes = model("stage(1);"), fresh(), {number: fresh() for number in (1, 2, 3)}


def start(number):
    return machine(number, f"--nodes 2 --spares 1 --shared {cwd}", command, cwd, homes[number], start_new_session=not CONTROL)


def has_joined(spare, since):
    return any(it["node"] == spare.name and it["time"] > since for it in events(pair + [spare], "node_up"))


def run_to_the_end(*machines):
    finish(*machines) == [0] * len(machines) or void(f"a segment has failed: {machines[-1].said()[-300:]}")
    hold(1)


pair = [start(1), start(2)]
reach(pair[0], 1)
spare = start(3)
spare.until(lambda: has_joined(spare, 0)) or void("the spare has not joined")
run_to_the_end(*pair, spare)
run_to_the_end(start(1), start(2))

pair = [start(1), start(2)]
reach(pair[0], 1)
now = time.time()
os.utime(spare.dir / "ended.json", (now - 3600, now - 3600))
spare = start(3)
if not spare.until(lambda: has_joined(spare, now)):
    "the job ended while" in spare.said() or void(f"the spare has not joined: {spare.said()[-300:]}")
    held("the spare's second command knows that it has missed its segment")
run_to_the_end(*pair, spare)

last = start(3)
last.until(lambda: last.events("warning"), 30)
if last.process.poll() is None and "no running group has answered" in last.said():
    broken("the spare's second command has joined the third segment, and its last is waiting for the others")
void(f"the spare's last command returns {last.process.poll()}: {last.said()[-300:]}")
