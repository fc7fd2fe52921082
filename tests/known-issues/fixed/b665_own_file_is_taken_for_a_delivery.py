#!/usr/bin/env python3
"""B665; P14: a job resumes after a power cut.

On a file server, rank 0 consumes an input. After a snapshot rank 1 makes a file of that name with a random number in it, and rank 0 reads and removes it. The server is one
of the job's machines, and its power is cut. The file is taken for a delivery, and the redone work stops with 65.

bindfs stands in for the server. The journal is then given what a power cut of its own machine leaves: the name of a cache that
is gone, and none of the notes, which nobody has synced.

`control`: the directory is on a local disk, and is treated in the same way.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

program = build(FRAME.replace("else stage(9);", 'else { stage(2); append("input", arc4random()); stage(9); }') + r"""
static void consume(void) { close(open("input", O_RDONLY)), unlink("input"); }
static void model(void) { consume(); stage(1); stage(3); consume(); stage(4); }
""", flags="-w")
cwd = fresh()
if not CONTROL:
    shutil.which("bindfs") and subprocess.call(["bindfs", fresh(), cwd]) == 0 or void("this needs bindfs")
    atexit.register(subprocess.call, ["umount", "-l", cwd])
(cwd / "input").write_text("0\n")
options = f"--local-nodes 2 --interval off --exclude {CUES} --archive {fresh()} --shared {cwd}"
job = Job(options, f"-n 2 {program}", cwd)
reach(job, 1)
snapshot(job)
go(1, 2)
reach(job, 9)
go(3)
reach(job, 4)
job.stop()
for link in cwd.glob(".cutline*/*/cache*"):
    link.unlink()
    link.symlink_to("before-the-power-cut")
for notes in cwd.glob(".cutline*/epoch.1.*/notes.*/*"):
    notes.write_bytes(b"")
hold(3)
job = Job(options, f"-n 2 {program}", cwd, job.home)
(CUES / "at9").unlink()
job.until((CUES / "at9").exists)
[code] = finish(job)

held("the run went on") if code == 0 else (broken if "input" in job.said() else void)(f"exit {code}: {job.said().strip().splitlines()[-1]}")
