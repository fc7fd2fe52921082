#!/usr/bin/env python3
"""B12; P11, P12: the job's files end as in a plain run.

The model holds data/history open, and calls `tar -g` twice, with no write in between. A snapshot and a loss come between the two. The
rollback moves the file's time of change, so the second tar takes the file again. In a plain run the increment has only the directory.

`control`: there is only the snapshot.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

command = model(r"""
    system("mkdir data");
    int fd = open("data/history", O_CREAT | O_WRONLY, 0644);
    dprintf(fd, "record\n");
    stage(1);
    if (system("tar -g state -cf full.tar data")) exit(9);
    stage(2);
    close(fd);
    if (system("tar -g state -cf increment.tar data")) exit(9);
""")
job = Job(f"--local-nodes 2 --spares 1 --interval off --exclude {CUES}", command)
reach(job, 1)
go(1)
reach(job, 2)
snapshot(job)
if not CONTROL:
    job.destroy(job.rank(0)["node"])
    job.nth("restore_finished")
finish(job) == [0] or void(job.said()[-300:])

found = subprocess.check_output(["tar", "-tf", job.cwd / "increment.tar"], text=True).split()
(held if found == ["data/"] else broken)(f"exit 0; the increment holds {found}")
