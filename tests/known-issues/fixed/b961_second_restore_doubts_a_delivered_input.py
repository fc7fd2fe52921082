#!/usr/bin/env python3
"""B961: an input that is delivered to a replaced disk after the job has resumed there does not stop it after a further loss.

Both directories are replaced by true copies. The job resumes, `new` is delivered, and a rank is killed before the next snapshot.
The job stops with 65 when it opens `new`.

`control`: no rank is killed. `resumed`: all machines are, and the command is given again.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

command = model("""char value; append("log", 1); stage(1); read(open("new", O_RDONLY), &value, 1); append("result", value - '0');""")
disks = [fresh(), fresh()]
start = lambda homes: [machine(n + 1, "--nodes 2", command, disks[n], homes[n]) for n in (0, 1)]
jobs = start([None, None])
reach(jobs[0], 1)
snapshot(jobs[0])
for job in jobs:
    job.stop()
for disk in disks:
    shutil.rmtree(disk)
    disk.mkdir()
count = len(events(jobs, "restore_finished"))
jobs = start([job.home for job in jobs])
reach(jobs[0], 1)
jobs[0].until(lambda: events(jobs, "restore_finished")[count:]) or void("no restore")
for disk in disks:
    (disk / "new").write_text("7")
if "resumed" in sys.argv:
    for job in jobs:
        job.stop()
    jobs = start([job.home for job in jobs])
elif not CONTROL:
    count = len(events(jobs, "restore_finished"))
    os.kill([it for it in events(jobs, "rank_started") if it["rank"] == 1][-1]["pid"], signal.SIGKILL)
    jobs[0].until(lambda: events(jobs, "restore_finished")[count:]) or void("no second restore")
codes = finish(*jobs)
(held if codes == [0, 0] else broken)(f"exit codes {codes}")
