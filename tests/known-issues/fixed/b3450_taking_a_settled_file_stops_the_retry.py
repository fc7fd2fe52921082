#!/usr/bin/env python3
"""B3450. An archiver that takes only settled files makes `--retry` stop with 65, if the model lists its directory.

`control`: the archiver takes nothing."""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))

import os
import sys

import lab
import rig

MODEL = lab.python(f"""
put("jan.nc", "x"), gate(1)
restarts = [it for it in os.listdir(".") if it.endswith(".rst")]
if os.path.lexists("{lab.GATES}/trouble"): os._exit(7)
put("feb.nc", "x")
""")
OPTIONS = f"--local-nodes 1 --spares 1 --interval off --exclude {lab.GATES}"
lab.allow(0)
job = rig.Job(OPTIONS, f"-n 1 {MODEL}")
job.until((lab.GATES / "at.1").exists), job.ask("snapshot"), (lab.GATES / "trouble").touch(), lab.allow(9)
job.wait(60) == 7 or rig.void(job.said()[-300:])
settled = job.ask("files", "--settled").stdout.split()
settled == [str(job.cwd / "jan.nc")] or rig.void(f"settled: {settled}")
lab.IS_CONTROL or os.unlink(settled[0])
(lab.GATES / "trouble").unlink()
job = rig.Job(OPTIONS + " --retry", f"-n 1 {MODEL}", job.cwd, job.home)
code = job.wait(60)
rig.held("the retry ends with 0") if code == 0 else rig.broken(f"exit code {code}: {job.said().splitlines()[-1][:200]}")
