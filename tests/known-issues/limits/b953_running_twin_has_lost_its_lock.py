#!/usr/bin/env python3
"""B953; a job that has a `--dir` of its own is not stopped by one beside it that is running.

The node that holds the first job's lock is paused, replaced, and only then dies. No other node takes the lock, so the same command
takes the running job for an unfinished one, and stops with 65.

`control`: the node is killed at once.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

command, cwd, options = model("stage(1);"), fresh(), f"--local-nodes 2 --spares 1 --interval off --exclude {CUES}"
first = Job(options, command, cwd)
reach(first, 1)
snapshot(first)
marks, locks = [f":{it.lstat().st_ino} " for it in cwd.glob(".cutline-*mark")], Path("/proc/locks").read_text().splitlines()
pids = [it.split()[4] for it in locks if any(mark in it for mark in marks)]
node = next((it["node"] for it in first.events("node_up") if str(it["pid"]) in pids), first.rank(0)["node"])
first.signal(node, signal.SIGKILL if CONTROL else signal.SIGSTOP)
first.nth("restore_finished")
stat = Path(f"/proc/{first.signal(node, signal.SIGKILL)['pid']}/fd/0")
first.until(lambda: not stat.exists())
second = Job(options, command, cwd)
second.until(lambda: second.events("rank_started")[1:])
codes = finish(first, second)

(held if codes == [0, 0] else broken if codes == [0, 65] else void)(f"exit codes {codes}: {second.said()[:200]!r}")
