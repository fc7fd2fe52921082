#!/usr/bin/env python3
"""B92; P14: a job that could be saved is not refused.

One thread of a rank waits for a command that is at work and will end, while the main thread computes.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

script = fresh() / "model.py"
script.write_text("""import subprocess, threading
command = ["timeout", "12", "sh", "-c", "while :; do :; done"]
waiter = threading.Thread(target=lambda: subprocess.run(command, capture_output=True, timeout=99))
waiter.start()
while waiter.is_alive(): pass
""")
job = Job("--interval 2s --rank-timeout 1s", f"-n 1 /usr/bin/python3 {script}")
code = job.wait(60)
if code == 0:
    held("the job ran to its end")
(broken if code == 2 and "never been saved" in job.said() else void)(f"exit {code}: {job.said().strip()[-200:]}")
