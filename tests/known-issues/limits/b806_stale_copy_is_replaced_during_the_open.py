#!/usr/bin/env python3
"""B806: ranks that move to a spare compute from the inputs that they would have had, or the job stops.

The machine of rank 0 is lost before the first commit, and the spare has a stale ../data/sst. The rank opens that, and is held up before it has told
its node. A script puts the true file in its place, and the rank's child reads a file beside it. The job ends with 0, and a result from the stale file.

`control`: the stale file stays.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

SENDTO = 44
command = model(r"""
    char value = '0';
    // The call of prctl makes the child die with its rank.
    if (!fork()) { prctl(1, 9L); stage(3); close(open("../data/terrain", O_RDONLY)); stage(4); _exit(0); }
    stage(1);
    read(open("../data/sst", O_RDONLY), &value, 1);
    stage(2);
    wait(0);
    append("result", value - '0');
""").replace("-n 2", "-n 3")


def put(path, text):
    path.write_text(text), os.utime(path, (1, 1))


def start(number, sst):
    top = fresh()
    (top / "run").mkdir(), (top / "data").mkdir(), put(top / "data/terrain", "0"), put(top / "data/sst", sst), put(top / "true", "2")
    return machine(number, "--nodes 3 --spares 1", command, top / "run")


machines = [start(number, "2") for number in (1, 2, 3)]
go(3)
reach(machines[0], 4)
hold(3)
machines.append(job := start(4, "1"))
job.until(lambda: any(it["node"] == job.name for it in events(machines, "node_up"))) or void("the spare has not joined")
await_ledger(job)
rank = lambda: [it for it in events(machines, "rank_started") if it["rank"] == 0][-1]
next(it for it in machines if it.name == rank()["node"]).stop()
job.until(lambda: rank()["node"] == job.name) or void(f"the rank has not moved: {job.said()[-300:]}")
reach(job, 1)
release = hold_in_call(rank()["pid"], 1, SENDTO, b"data/sst", is_done=False)
CONTROL or (job.cwd / "../true").rename(job.cwd / "../data/sst")
go(3)
reach(job, 4)
time.sleep(1)  # The spare hashes what has been read every 250 ms.
release()
[code] = finish(job)

if code != 0:
    (held if "data/sst" in job.said() else void)(f"exit {code}: {job.said()[-300:]}")
found = (job.cwd / "result").read_text().strip()
held("the result is right") if found == "2" else broken(f"exit 0; the result is {found} instead of 2")
