#!/usr/bin/env python3
"""B3445. After an upgrade, the job finds the kept runtime in its $TMPDIR, and copies it into its results.

The upgrade is an unchanged copy of the install that includes etcd, which makes it another runtime. `control`: no upgrade."""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))

import os
import shutil
import sys
from pathlib import Path

import lab
import rig

MODEL = lab.python("""
put(os.environ["TMPDIR"] + "/history.nc", "x"), gate(1), sh("mkdir results && cp -r $TMPDIR/* results")
""")
old, new = Path(rig.CUTLINE).resolve().parents[1], rig.fresh()
os.environ["TMPDIR"] = str(rig.fresh())
OPTIONS = f"--local-nodes 1 --spares 1 --interval off --exclude {lab.GATES}"
lab.allow(0)
job = rig.Job(OPTIONS, f"-n 1 {MODEL}")
job.until((lab.GATES / "at.1").exists), job.ask("suspend")
job.wait(60) == 75 or rig.void(job.said()[-300:])
if not lab.IS_CONTROL:
    [shutil.copytree(old / it, new / it, symlinks=True) for it in ("bin", "lib")]
    etcd = new / "lib/cutline/etcd"
    etcd.unlink() if etcd.exists() else shutil.copy(shutil.which("etcd"), etcd)
    rig.CUTLINE = str(new / "bin/cutline")
lab.allow(9)
job = rig.Job(OPTIONS, f"-n 1 {MODEL}", job.cwd, job.home)
job.wait(60) == 0 or rig.void(job.said()[-300:])
names = sorted(os.listdir(job.cwd / "results"))
rig.held("the results are those of a plain run") if names == ["history.nc"] else rig.broken(f"exit code 0, and results/ has {names}")
