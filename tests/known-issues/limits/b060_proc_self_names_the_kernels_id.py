#!/usr/bin/env python3
"""B60; P11: a restored rank has the id that it had.

The link /proc/self still gives the kernel's.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

cues, script = fresh(), fresh() / "model.py"
script.write_text(f"""import os, time
print("ready", flush=True)
while not os.path.exists("{cues}/go"): time.sleep(0.01)
print(os.getpid(), os.readlink("/proc/self"))
""")
job = Job(f"--interval off --exclude {cues}", f"-n 1 /usr/bin/python3 {script}")
job.until(lambda: "ready" in job.out.read_text()) or void("the job did not start")
job.ask("snapshot")
os.kill(job.rank(0)["pid"], signal.SIGKILL)
job.nth("restore_finished")
(cues / "go").touch()
job.wait(60) == 0 or void(f"the job failed: {job.said()[-300:]}")
known, shown = job.out.read_text().split()[-2:]
(held if known == shown else broken)(f"getpid gives {known}, and /proc/self leads to {shown}")
