#!/usr/bin/env python3
"""B499; P17: a full disk delays a resume, and does not end it, even if room is made only after 75 s. Needs root.

`control`: the command has --wait.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Job, broken, fresh, held, void
from stages import CONTROL, CUES, finish, model, mount, reach

command, cwd, home = model("stage(1);"), fresh(), mount("-t tmpfs -o size=400m,mode=755 disk")
options = f"--local-nodes 2 --interval off --allow-memory-store --exclude {CUES}"
job = Job(options, command, cwd, home)
reach(job, 1)
job.ask("suspend")
job.wait(60) == 75 or void(f"the job was not suspended: {job.said()[-300:]}")
used = os.statvfs(home)
subprocess.run(["mount", "-o", f"remount,nr_inodes={used.f_files - used.f_ffree}", home], check=True)
job = Job(options + " --wait 5m" * CONTROL, command, cwd, home)
job.until(lambda: job.events("restore_finished"), 75)
subprocess.run(["mount", "-o", "remount,nr_inodes=100000", home], check=True)
[code] = finish(job)
code == 0 and held("the run went on")
(broken if "No space left" in job.said() else void)(f"exit {code}: {job.said().splitlines()[-1]}")
