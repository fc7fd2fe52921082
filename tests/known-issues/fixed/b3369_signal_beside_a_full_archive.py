#!/usr/bin/env python3
"""A signal comes while the archive is full. The ranks get it, and an allocation that has only the archive learns of it."""

import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import lab
import rig

MODEL = lab.python("""
import signal
signal.signal(signal.SIGUSR2, lambda *_: put("log", "signal", "a"))
gate(1)
""")
cwd, archive = rig.fresh(), rig.fresh()
lab.sh("mount", "-t", "tmpfs", "-o", "size=400M,mode=700", "none", archive)
OPTIONS = f"--local-nodes 1 --spares 1 --interval off --rank-timeout 10s --exclude {lab.GATES} --archive {archive}"
lab.allow(0)
job = rig.Job(OPTIONS, f"-n 1 {MODEL}", cwd)
job.until((lab.GATES / "at.1").exists) or rig.void(job.said()[-300:])
job.ask("snapshot"), job.nth("snapshot_archived")
subprocess.run(f"cat /dev/zero >{archive}/filler", shell=True, capture_output=True, check=False)
job.process.send_signal(signal.SIGUSR2)
job.until((cwd / "log").exists) or rig.broken(f"the rank has not had the signal: {job.said()[-300:]}")
job.nth("snapshot_committed", 2)
job.process.send_signal(signal.SIGINT), job.wait(60)
(archive / "filler").unlink(), lab.allow(9)
job = rig.Job(OPTIONS + " --from archive", f"-n 1 {MODEL}", cwd)
if job.wait(90) != 65 or "before signal 12" not in job.said():
    rig.broken(f"the signal is undone without a word: {job.said()[-300:]}")
rig.held("the rank has had the signal, and a resume from before it stops")
