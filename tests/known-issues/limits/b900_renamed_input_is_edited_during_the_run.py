#!/usr/bin/env python3
"""B900: exit code 0 means that the program ran on the inputs that the user thinks it had.

The model renames an input into place and reads it. The user edits the file, a snapshot commits, the job is killed, and the command is run
again. That should stop with 2, but goes on from the old value.

`control`: the file is in place from the start.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

command = model("""
    char value;
    rename("staged", "input");
    int file = open("input", O_RDONLY);
    read(file, &value, 1);
    close(file);
    stage(1);
    append("result", value - '0');""")
cwd, options = fresh(), f"--local-nodes 2 --interval off --exclude {CUES}"
(cwd / ("input" if CONTROL else "staged")).write_text("1")
job = Job(options, command, cwd)
reach(job, 1)
snapshot(job)
(cwd / "input").write_text("2")
snapshot(job)
job.stop()
job = Job(options, command, cwd, job.home)
[code] = finish(job)

if code == 0 and (cwd / "result").read_text() == "1\n":
    broken(f"exit 0 with the old value; it said: {job.said().splitlines()}")
held("the edit was noticed") if code == 2 and "input" in job.said() else void(f"exit {code}: {job.said()[-300:]}")
