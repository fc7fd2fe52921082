#!/usr/bin/env python3
"""B92; P14: a job that could be saved is not refused.

A rank starts a command that cannot be saved but will end after more than ten rank timeouts, computes meanwhile, and only then waits for it.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

script = fresh() / "model.py"
script.write_text("""import subprocess, time
child, end = subprocess.Popen(["sh", "-c", "exec sleep 40 3</dev/ptmx"]), time.time() + 40
while time.time() < end: pass
child.wait()
""")
job = Job("--interval 2s --rank-timeout 1s", f"-n 1 /usr/bin/python3 {script}")
code = job.wait(60)
if code == 0:
    held("the job ran to its end")
(broken if code == 2 and "never been saved" in job.said() else void)(f"exit {code}: {job.said().strip()[-200:]}")
