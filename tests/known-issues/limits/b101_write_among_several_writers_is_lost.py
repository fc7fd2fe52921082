#!/usr/bin/env python3
"""B101; P20: a rollback destroys nothing that somebody else has written.

The model holds hist.dat open. After a snapshot it adds a record, and has a child write to the file too. A colleague corrects the record in
place, and the model adds the next. A node is lost. The model has seen that another process wrote, but that may have been the child. The
correction is gone, no copy is kept, and the job ends with 0.

`control`: there is no child.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

command = model(r"""
    int fd = open("hist.dat", O_CREAT | O_RDWR, 0644);
    for (int n = 1; n <= 3; n++) {
        dprintf(fd, "record %%d\n", n);
        if (n == 2 && %d) system("printf R 1<> hist.dat");
        stage(n);
    }
""" % (not CONTROL))
job = Job(f"--local-nodes 2 --spares 1 --interval off --exclude {CUES}", command)
reach(job, 1)
snapshot(job)
go(1)
reach(job, 2)
with (job.cwd / "hist.dat").open("r+b") as file:
    file.seek(9)
    file.write(b"MENDED")
go(2)
reach(job, 3)
job.destroy(job.rank(0)["node"])
job.nth("restore_finished")
finish(job) == [0] or void(job.said()[-300:])

places = [*job.cwd.iterdir(), *job.dir.glob("nodes/*/set-aside/**/*")]
kept = [it.name for it in places if it.is_file() and b"MENDED" in it.read_bytes()]
held(f"the correction is in {kept}") if kept else broken("exit 0; the colleague's correction is gone")
