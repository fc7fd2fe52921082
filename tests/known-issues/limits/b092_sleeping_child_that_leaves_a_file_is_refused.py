#!/usr/bin/env python3
"""B92; P14: a job that could be saved is not refused.

A rank starts a script that mostly sleeps, as one does that waits for a download, and looks now and then for the file that it leaves. From outside that is
just what a rank with a lasting monitor does.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

script = fresh() / "model.py"
script.write_text("""import os, subprocess, time
child = subprocess.Popen("sleep 12; touch fetched", shell=True)
while not os.path.exists("fetched"): time.sleep(0.5)
child.wait()
""")
job = Job("--interval 2s --rank-timeout 1s", f"-n 1 /usr/bin/python3 {script}")
code = job.wait(60)
if code == 0:
    held("the job ran to its end")
(broken if code == 2 and "never been saved" in job.said() else void)(f"exit {code}: {job.said().strip()[-200:]}")
