#!/usr/bin/env python3
"""B1104, B1990. `--from 1` gives up the newest commit, and the redone work then stops at a file that the spare lacks.

The work between the two commits has only asked for that file's size, or has `listed` its directory. A new directory stands for the spare's."""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))

import lab
import rig

LOOK = "os.listdir('own')" if "listed" in sys.argv else "os.path.exists('own/flag')"
MODEL = lab.python(f"gate(1)\n{LOOK}\ngate(2)")
OPTIONS = f"--local-nodes 1 --spares 1 --interval off --keep 2 --local own --exclude {lab.GATES}"
work = rig.fresh()
(work / "own").mkdir(), (work / "own/flag").write_text("1"), lab.allow(0)
job = rig.Job(OPTIONS, f"-n 1 {MODEL}", work)
job.until((lab.GATES / "at.1").exists), job.ask("snapshot"), lab.allow(2)
job.until((lab.GATES / "at.2").exists), job.ask("suspend")
job.wait(60) == 75 or rig.void(job.said()[-300:])
(work / "own").rename(rig.fresh() / "own"), (work / "own").mkdir(), lab.allow(9)
job = rig.Job(OPTIONS + " --from 1", f"-n 1 {MODEL}", work, job.home)
code = job.wait(90)
code == 65 and "own/flag" in job.said() or rig.void(f"exit code {code}: {job.said()[-300:]}")
if "cannot go back" in job.said():
    rig.held("it is refused, with the newest commit kept")
rig.broken(f"it stops only after going back: {job.said().splitlines()[-1][:200]}")
