#!/usr/bin/env python3
"""B740; P14: a suspended job resumes when its commands are started again.

The coordinator is frozen, and the other two machines suspend the job. One of them is started again, the coordinator thaws and leaves
with 75, and the last is started again too. The two wait for a ledger whose members' data they have deleted themselves.

`control`: the coordinator thaws and leaves before any is started again.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

command, cwd, archive, homes = model("stage(1);"), fresh(), fresh() / "archive", {number: fresh() for number in (1, 2, 3)}


def start(number):
    job = machine(number, f"--nodes 2 --spares 1 --shared {cwd} --archive {archive}", command, cwd, homes[number], (1, 2, 3), start_new_session=True)
    job.number = number
    return job


def thaw():
    os.killpg(frozen.process.pid, signal.SIGCONT)
    frozen.wait(60) == 75 or void(f"the thawed machine has not left: {frozen.said()[-300:]}")


jobs = [start(number) for number in homes]
reach(jobs[0], 1)
jobs[0].until(lambda: len({it["node"] for it in events(jobs, "node_up")}) == 3) or void("the spare has not joined")
frozen = next(it for it in jobs if it.name == events(jobs, "coordinator_elected")[-1]["node"])
first, second = (it for it in jobs if it is not frozen)
snapshot(frozen)
first.until(lambda: events(jobs, "snapshot_archived")) or void("nothing was archived")
os.killpg(frozen.process.pid, signal.SIGSTOP)
atexit.register(lambda: frozen.process.poll() is None and os.killpg(frozen.process.pid, signal.SIGKILL))
first.until(lambda: events([first, second], "node_lost")) or void("the coordinator was not missed")
first.ask("suspend")
[first.wait(60), second.wait(60)] == [75, 75] or void(f"no suspension: {first.said()[-300:]}")

CONTROL and thaw()
now, first = time.time(), start(first.number)
first.until(lambda: "no running group has answered" in first.said()) or void(f"it is not waiting: {first.said()[-300:]}")
CONTROL or thaw()
second = start(second.number)
if first.until(lambda: [it for it in events([first, second], "restore_finished") if it["time"] > now], 40):
    held("the job has resumed")
(broken if "etcd has lost" in first.said() else void)(first.said().strip().splitlines()[-1][:200])
