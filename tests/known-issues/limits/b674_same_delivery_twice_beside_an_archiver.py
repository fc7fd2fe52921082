#!/usr/bin/env python3
"""B674: a stager delivers the same forcing each year, and an archiver takes the output, and is declared safe to repeat. A loss must not stop the run.

`control`: no loss.
"""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

command = model("""for (int year = 1; year <= 2; year++) {
    stage(year); close(open("forcing", O_RDONLY)); unlink("forcing"); append("output", year); }""")
job = Job(f"--interval off --if-taken redo --exclude {CUES}", command)


def deliver(year):
    (CUES / "next").write_text("climatology")
    os.utime(CUES / "next", (year, year))
    (CUES / "next").rename(job.cwd / "forcing")
    go(year)


reach(job, 1)
snapshot(job)
deliver(1)
reach(job, 2)
(job.cwd / "output").rename(CUES / "archived")
if not CONTROL:
    os.kill(job.rank(0)["pid"], signal.SIGKILL)
    job.nth("restore_finished")
    reach(job, 2)
deliver(2)
[code] = finish(job)
if code == 65 and "with the same bytes" in job.said():
    broken("the run has stopped at the second delivery")
held("the run has ended") if code == 0 else void(f"exit {code}: {job.said()[-300:]}")
