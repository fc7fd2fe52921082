#!/usr/bin/env python3
"""B807; P13, P19: ranks that move to a spare compute from the inputs that they would have had, or the job stops.

The nodes run on one host, and each has a directory of its own on one file system. The spare's ../data/second is stale. The ranks have read
../data/first before a commit. Rank 0 then moves to the spare, reads the stale file, and the job ends with 0.

`control`: the spare has a true copy.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

command = model("""
    char value;
    read(open("../data/first", O_RDONLY), &value, 1);
    stage(1);
    read(open("../data/second", O_RDONLY), &value, 1);
    append("result", value - '0');""")
archive = fresh() / "archive"


def start(number, value):
    cwd = fresh() / "run"
    cwd.mkdir()
    (cwd / "../data").mkdir()
    (cwd / "../data/first").write_text("1")
    (cwd / "../data/second").write_text(value)
    return machine(number, f"--nodes 2 --archive {archive}", command, cwd)


jobs = [start(number, "2") for number in (1, 2)]
reach(jobs[0], 1)
jobs[0].ask("suspend")
[it.wait(60) for it in jobs] == [75, 75] or void(f"no suspension: {jobs[0].said()[-300:]}")
jobs = [start(number, "2" if CONTROL else "9") for number in (1, 2)]
codes = finish(*jobs)

if codes != [0, 0]:
    (held if any("data/second" in it.said() for it in jobs) else void)(f"exit {codes}: {jobs[0].said()[-300:]}")
events(jobs, "restore_finished") or void("the job was not resumed")
[found] = [(it.cwd / "result").read_text().strip() for it in jobs if (it.cwd / "result").exists()]
held("the result is right") if found == "2" else broken(f"exit 0; the result is {found} instead of 2")
