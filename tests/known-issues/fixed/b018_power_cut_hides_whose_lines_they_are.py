#!/usr/bin/env python3
"""B18; P20: a rollback takes only the job's own lines out of a shared log.

The model has appended to a log when the power is cut. A colleague appends a line afterwards, and the job is resumed. The line must stay in
the log, or the run must stop and name the log. Then the cure has to keep a copy of the line. For the power cut, the job is killed, its notes are emptied, and its journal is made
to name an earlier boot.

`control`: the job is only killed.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from stages import *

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
[code], found = finish(job), (job.cwd / "log").read_text().split()
"colleague" in found or broken(f"exit {code}; the log has {found}")
code == 0 and held(f"the log has {found}")
(code in (2, 65) and not CONTROL and str(job.cwd / "log") in job.said()) or broken(f"exit {code}: {job.said()[-300:]}")

job = Job(f"{options} --if-taken redo", command, job.cwd, job.home)
[code], kept = finish(job), [it.read_text() for it in job.dir.glob("nodes/*/set-aside/*")]
(held if code == 0 and "colleague" in "".join(kept) else broken)(f"a stop; then exit {code}, and the copies have {kept}")
