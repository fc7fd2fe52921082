#!/usr/bin/env python3
"""B916; P13, P19: ranks that move to a spare compute from the inputs that they would have had, or the job stops.

The ranks have read ../data/first before a commit, and resume on other machines. There ../data/second has another size. Rank 0 takes
that from `stat`, and does not open the file. The job ends with 0.

`mounts`: each machine has a mount of its own, which needs root. `control`: the copy is true.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

BODY = """
    char value; long status[32];
    read(open("../data/first", O_RDONLY), &value, 1);
    stage(1);
    stat("../data/second", status);
    append("result", status[6]);"""
command, archive = model(BODY), fresh() / "archive"


def start(number, size):
    top = mount(f"--bind {fresh()}") if "mounts" in sys.argv else fresh()
    (top / "run").mkdir()
    (top / "data").mkdir()
    (top / "data/first").write_text("1")
    (top / "data/second").write_bytes(bytes(size))
    return machine(number, f"--nodes 2 --archive {archive}", command, top / "run")


jobs = [start(number, 2) for number in (1, 2)]
reach(jobs[0], 1)
jobs[0].ask("suspend")
[it.wait(60) for it in jobs] == [75, 75] or void(f"no suspension: {jobs[0].said()[-300:]}")
codes = finish(*(jobs := [start(number, 2 if CONTROL else 9) for number in (1, 2)]))

if codes != [0, 0]:
    (held if any("data/second" in it.said() for it in jobs) else void)(f"exit {codes}: {jobs[0].said()[-300:]}")
[found] = [(it.cwd / "result").read_text().strip() for it in jobs if (it.cwd / "result").exists()]
held("the result is right") if found == "2" else broken(f"exit 0; the result is {found} instead of 2")
