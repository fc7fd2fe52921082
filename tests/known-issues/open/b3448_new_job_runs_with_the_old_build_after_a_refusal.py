#!/usr/bin/env python3
"""B3448. After an upgrade, a new job with another command runs with the old build, if the last job in its --dir was refused with 2.

The upgrade is an unchanged copy of the install that includes etcd, which makes it another runtime. `control`: the last job has ended with 0."""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))

import os
import shutil
import sys
from pathlib import Path

import lab
import rig

FIRST = lab.python("put('out', 'x')" + "\nimport socket; s = socket.create_server(('127.0.0.1', 0)); time.sleep(5)" * (not lab.IS_CONTROL))
old, new = Path(rig.CUTLINE).resolve().parents[1], rig.fresh()
OPTIONS = f"--local-nodes 1 --spares 1 --interval off --exclude {lab.GATES}"
lab.allow(0)
job = rig.Job(OPTIONS, f"-n 1 {FIRST}")
job.wait(60) == (0 if lab.IS_CONTROL else 2) or rig.void(job.said()[-300:])
[shutil.copytree(old / it, new / it, symlinks=True) for it in ("bin", "lib")]
etcd = new / "lib/cutline/etcd"
etcd.unlink() if etcd.exists() else shutil.copy(shutil.which("etcd"), etcd)
rig.CUTLINE = str(new / "bin/cutline")
job = rig.Job(OPTIONS, f"-n 1 {lab.python('gate(1)')}", job.cwd, job.home)
job.until((lab.GATES / "at.1").exists) or rig.void(job.said()[-300:])
command = os.readlink(f"/proc/{job.process.pid}/exe")
if command != rig.CUTLINE or (job.dir / "cutline-runtime/etcd").exists() != etcd.exists():
    rig.broken(f"the new job runs with the old build, {command}")
rig.held("the new job runs with the new build")
