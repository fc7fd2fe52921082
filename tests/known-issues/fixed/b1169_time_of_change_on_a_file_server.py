#!/usr/bin/env python3
"""B1169; P12, P19: redone work finds its files as the lost work did.

On a file server (FUSE), the model writes two restart files. It notes which is the newer by the time of change, and then deletes the older.
The rollback brings that back as the newer.

`control`: no node is lost.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from stages import *

command = model(r"""
    append("restart.1", 1);
    sleep(1);
    append("restart.2", 2);
    stage(1);
    if (system("ls -ct restart.* | head -1 >newest; rm restart.1")) exit(9);
    stage(2);
""")
cwd = mount(f"-t fuse -o attr_timeout=0,entry_timeout=0 bindfs#{fresh()}")
job = Job(f"--local-nodes 2 --spares 1 --interval off --exclude {CUES} --shared {cwd}", command, cwd)
reach(job, 1)
snapshot(job)
go(1)
reach(job, 2)
if not CONTROL:
    job.destroy(job.rank(0)["node"])
    job.nth("restore_finished")
finish(job) == [0] or void(job.said()[-300:])

found = (cwd / "newest").read_text().strip()
(held if found == "restart.2" else broken)(f"exit 0; the model takes {found} for the newest")
