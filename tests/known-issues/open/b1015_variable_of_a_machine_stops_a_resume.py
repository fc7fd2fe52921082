#!/usr/bin/env python3
"""B1015: the same command resumes a job on other machines.

The site sets a variable that names each machine's rack, and that the model never reads. The resume takes it for a changed input.

`control`: it is the same everywhere.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import broken, fresh, held, void
from stages import CONTROL, finish, machine, model, reach

command, cwd, archive = model("stage(1);"), fresh(), fresh()


def allocation(*numbers):
    options = f"--nodes 2 --shared {cwd} --archive {archive}"
    racks = {it: dict(os.environ, RACK="0" if CONTROL else str(it)) for it in numbers}
    return [machine(it, options, command, cwd, seeds=numbers, env=env) for it, env in racks.items()]


jobs = allocation(1, 2)
reach(jobs[0], 1)
jobs[0].ask("suspend")
[it.wait(60) for it in jobs] == [75, 75] or void(f"no suspension: {jobs[0].said()[-300:]}")
jobs = allocation(3, 4)
codes = finish(*jobs)
if codes == [0, 0]:
    held("the job has resumed")
(broken if "RACK" in jobs[0].said() else void)(f"exit {codes}: {jobs[0].said().strip().splitlines()[-1]}")
