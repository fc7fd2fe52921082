#!/usr/bin/env python3
"""B4: a script that is set off by lost work must not act twice unnoticed.

A snapshot has the month's days, and the lost work writes a marker. A script packs the days, and removes them only after the rollback.
The marker comes again, and the script packs an empty directory over its archive.

`control`: it removes them before the loss, which stops the run.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from stages import *

command = model(r"""
    if (system("mkdir days; echo 1 >days/1")) exit(9);
    stage(1);
    append("month.done", 1);
    stage(2);
""")
job, archive = Job(f"--local-nodes 2 --spares 1 --interval off --exclude {CUES}", command), fresh() / "month.tar"
pack = lambda: subprocess.check_call(["tar", "cf", archive, "days"], cwd=job.cwd)
reach(job, 1)
snapshot(job)
go(1)
reach(job, 2)
hold(1)
pack()
if CONTROL:
    (job.cwd / "days/1").unlink()
job.destroy(job.rank(0)["node"])
if job.until(lambda: job.events("restore_finished")):
    (job.cwd / "days/1").unlink(missing_ok=True)
[code] = finish(job)
if code == 0:
    pack()

found = subprocess.check_output(["tar", "tf", archive], text=True).split()
(held if "days/1" in found else broken)(f"exit {code}; the archive holds {found}")
