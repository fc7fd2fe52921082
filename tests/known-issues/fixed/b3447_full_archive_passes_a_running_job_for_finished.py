#!/usr/bin/env python3
"""If the archive is full when a command is run again, `files --settled` and `confirm` vouch for work that has no snapshot.

`control`: the archive has room."""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import lab
import rig

MODEL = lab.python("""
put("history", "first half, "), gate(1), put("history", "second half", "a")
""")
cwd, archive = rig.fresh(), rig.fresh()
lab.sh("mount", "-t", "tmpfs", "-o", "size=100M,mode=700", "none", archive)
OPTIONS = f"--local-nodes 1 --spares 1 --interval off --exclude {lab.GATES} --archive {archive}"
ask = lambda verb, *words: subprocess.run(["timeout", "8", rig.CUTLINE, verb, "--dir", archive, *words], capture_output=True, text=True, check=False)
lab.allow(9)
job = rig.Job(OPTIONS, f"-n 1 {MODEL}", cwd)
job.wait(60) == 0 or rig.void(job.said()[-300:])
lab.IS_CONTROL or subprocess.run(f"cat /dev/zero >{archive}/filler", shell=True, capture_output=True, check=False)
lab.allow(0)
job = rig.Job(OPTIONS, f"-n 1 {MODEL}", cwd, job.home)
job.until((lab.GATES / "at.1").exists) or rig.void(job.said()[-300:])
time.sleep(3)
status = ask("status", "--json")
state = "running" if "a later run has begun" in status.stderr else rig.json.loads(status.stdout)["state"]
settled, confirm = ask("files", "--settled").stdout.split(), ask("confirm", "--", "cat", cwd / "history")
job.process.poll() is None and not job.events("snapshot_committed") or rig.void("the job has ended, or has been saved")
if state != "running" or settled or confirm.returncode == 0:
    rig.broken(f"the job runs and has no snapshot, but its state is {state}, {len(settled)} half-written file is settled, and confirm gives {confirm.returncode} with {confirm.stdout!r}")
rig.held("the job is running, and nothing is settled or confirmed")
