#!/usr/bin/env python3
"""B25: a run that has been replaced writes nothing more.

A run is frozen after a snapshot. A second takes it for dead, resumes from its archive, and ends. The first thaws, cannot read the archive, and
appends to the finished log.

`control`: it can read the archive.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

command, archive = model(r"""
    int log = open("log", O_WRONLY | O_CREAT | O_APPEND, 0644);
    for (int n = 1; n <= 3; n++) stage(n), dprintf(log, "%d\n", n);
"""), fresh() / "archive"
options = f"--local-nodes 2 --interval off --exclude {CUES} --archive {archive}"
first = Job(options, command)
reach(first, 1)
snapshot(first)
first.nth("snapshot_archived")
go(1)
reach(first, 2)
nodes = {it["node"] for it in first.events("node_up")}
[first.signal(node, signal.SIGSTOP) for node in nodes]
second = Job(options, command, first.cwd)
finish(second) == [0] or void(f"the second run has not ended well: {second.said()[-300:]}")
CONTROL or archive.rename(archive.with_name("away"))
CONTROL or archive.touch()
[first.signal(node, signal.SIGCONT) for node in nodes]
lines = lambda: (first.cwd / "log").read_text().split()
first.until(lambda: lines() != ["1", "2", "3"], 20)
held("the log is as the second run has left it") if lines() == ["1", "2", "3"] else broken(f"the second run has returned 0, and the log has {lines()}")
