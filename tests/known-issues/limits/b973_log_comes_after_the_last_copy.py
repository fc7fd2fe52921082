#!/usr/bin/env python3
"""B973; P20: a colleague's line that a rollback takes out of a shared log is kept in a copy.

As in B18's case of a power cut, but the lost work has also appended to 300 other files, which use up the rollback's 64 copies.
For the power cut, the job is killed, its notes are emptied, and its journal is made to name an earlier boot.

`control`: there are 10 other files.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

others = f'for (int i = 0; i < {10 if CONTROL else 300}; i++) sprintf(name, "%d", i), append(name, n);'
command = model(f'char name[20]; for (int n = 1; n <= 2; n++) {{ {others} append("log", n), stage(n); }}')
options = f"--interval off --exclude {CUES} --archive {fresh()}"
job = Job(options, command)
reach(job, 1)
snapshot(job)
go(1)
reach(job, 2)
job.stop()
for it in [it for top in (job.cwd, job.dir) for it in top.rglob("incarnation.*") if (it / "cache").is_symlink()] or void("no journal"):
    (it / "cache").unlink()
    (it / "cache").symlink_to("an earlier boot")
    for notes in it.parent.glob("epoch.1.*/notes.*/*"):
        notes.write_bytes(b"")
with (job.cwd / "log").open("a") as log:
    log.write("colleague\n")
job = Job(options, command, job.cwd, job.home)
finish(job) == [0] or void(job.said()[-300:])

files = [it for top in (job.cwd, job.dir) for it in top.rglob("*") if it.is_file()]
found, copies = [it.name for it in files if b"colleague" in it.read_bytes()], sum(it.parent.name == "set-aside" for it in files)
held(f"the line is in {found}") if found else broken(f"exit 0; the line is in no file, and there are {copies} copies")
