#!/usr/bin/env python3
"""B18; P20: a rollback takes only the job's own lines out of a shared log.

The model has appended to a log when the power is cut. A colleague appends a line afterwards, and the job is resumed. It ends with 0, and
the log lacks that line, of which a warning names a copy. For the power cut, the job is killed, its notes are emptied, and its journal is made
to name an earlier boot.

`control`: the job is only killed.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

command, options = model('for (int n = 1; n <= 2; n++) append("log", n), stage(n);'), f"--interval off --exclude {CUES} --archive {fresh()}"
job = Job(options, command)
reach(job, 1)
snapshot(job)
go(1)
reach(job, 2)
job.stop()
if not CONTROL:
    boots = [it for top in (job.cwd, job.dir) for it in top.rglob("incarnation.*") if (it / "cache").is_symlink()] or void("no journal")
    for it in boots:
        (it / "cache").unlink()
        (it / "cache").symlink_to("an earlier boot")
        for notes in it.parent.glob("epoch.1.*/notes.*/*"):
            notes.write_bytes(b"")
with (job.cwd / "log").open("a") as log:
    log.write("colleague\n")
job = Job(options, command, job.cwd, job.home)
finish(job) == [0] or void(job.said()[-300:])

found, kept = (job.cwd / "log").read_text().split(), [it.name for it in job.dir.glob("nodes/*/set-aside/*")]
held(f"the log has {found}") if "colleague" in found else broken(f"exit 0; the log has {found}, and the line is in {kept}")
