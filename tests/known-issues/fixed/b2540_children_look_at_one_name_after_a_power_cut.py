#!/usr/bin/env python3
"""B2540 (P1): a job that nobody touches resumes after a power cut.

Four children of a rank look for the same absent files at the same time, as shells do along $PATH. The power is cut, and the redone work
must not stop with "has been changed since". With `control` there is one child.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lab import IS_CONTROL, Lab, python, rig

lab = Lab("-n 2 " + python(f"""
gate(1)
for turn in range(12):
    near, far = os.pipe()
    for child in range({1 if IS_CONTROL else 4}):
        if not os.fork():
            os.close(far), os.read(near, 1)
            [os.path.exists(f"bin/{{turn}}.{{i}}") for i in range(8)], os._exit(0)
    time.sleep(0.02), os.close(far), os.close(near)
    [os.wait() for child in range({1 if IS_CONTROL else 4})]
    if turn == 1: gate(2)
gate(3)
"""), lambda near, far: (near / "bin").mkdir())
lab.reach(1) and lab.commit() and lab.reach(2) or rig.void(lab.job.said())
lab.lose("power")
lab.judge()
