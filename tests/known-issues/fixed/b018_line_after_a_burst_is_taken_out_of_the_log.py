#!/usr/bin/env python3
"""B18; P20: a rollback takes only the job's own lines out of a shared log.

On a network file system the model holds a log open with O_APPEND, and writes a hundred lines at once. A colleague appends one more, and a
node is lost. The job ends with 0, and the log lacks that line. A warning names a copy of it.
bindfs stands in for the file server, since cutline treats FUSE as it treats NFS.

`control`: the model writes one line.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

command = model(r"""
    int log = open("shared.log", O_CREAT | O_WRONLY | O_APPEND, 0644);
    dprintf(log, "model\n");
    stage(1);
    for (int n = 0; n < %d; n++) dprintf(log, "model\n");
    stage(2);
""" % (1 if CONTROL else 100))
cwd = fresh()
shutil.which("bindfs") and subprocess.call(["bindfs", fresh(), cwd]) == 0 or void("this needs bindfs")
atexit.register(subprocess.call, ["umount", "-l", cwd])
job = Job(f"--local-nodes 2 --spares 1 --interval off --exclude {CUES} --archive {fresh()} --shared {cwd}", command, cwd)
reach(job, 1)
snapshot(job)
go(1)
reach(job, 2)
with (cwd / "shared.log").open("a") as log:
    log.write("colleague\n")
job.destroy(job.rank(0)["node"])
job.nth("restore_finished")
finish(job) == [0] or void(job.said()[-300:])

held("the line is in the log") if "colleague" in (cwd / "shared.log").read_text() else broken("exit 0; the log lacks the colleague's line")
