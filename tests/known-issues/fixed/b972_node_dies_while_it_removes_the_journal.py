#!/usr/bin/env python3
"""B972; Q17: after exit code 0 the journal is gone.

One node renames the journal and then empties it. It is killed in between, and the command returns 0 with the rest in the working directory.

`control`: the node is not killed.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

command = model('char name[20]; for (int n = 0; n < 5000; n++) sprintf(name, "%d", n), append(name, n); stage(1);')
job = Job(f"--local-nodes 2 --interval off --exclude {CUES} --archive {fresh()}/archive", command)
reach(job, 1)
[journal] = [it for it in job.cwd.glob(".cutline-*") if it.is_dir()]


def remover():
    for node in job.events("node_up"):
        for descriptor in matching(f"/proc/{node['pid']}/fd", "*"):
            with suppress(OSError):
                if f"{journal}." in os.readlink(descriptor) and not journal.exists():
                    return node["node"]


go(*range(10))
node = job.until(remover) or void("no node was seen to remove the journal")
CONTROL or job.signal(node, signal.SIGKILL)
finish(job) == [0] or void(f"the job has not ended with 0: {job.said()[-300:]}")
left = [it.name for it in job.cwd.glob(".cutline*")]
(broken if left else held)(f"exit code 0; left over: {left}")
