#!/usr/bin/env python3
"""A rank that sets its limit on descriptors to 1,024 and holds 40 locked files is never saved.

control: it holds the same files without locks.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lab import IS_CONTROL, Lab, python, rig

MODEL = f"""
import fcntl, resource
resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
files = [open(f"history.{{it}}", "w+") for it in range(40)]
for it in files:
    {IS_CONTROL} or fcntl.lockf(it, fcntl.LOCK_EX)
    it.write("1"), it.flush()
gate(1)
"""
lab = Lab("-n 1 " + python(MODEL), lambda *_: None)
lab.reach(1) or rig.void("the job did not start")
lab.commit() or rig.broken("no commit in 25 s: " + lab.job.said()[-300:])
lab.judge()
