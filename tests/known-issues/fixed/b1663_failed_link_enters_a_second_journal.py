#!/usr/bin/env python3
"""B1663: the job fails to link its new file to another own disk, and then changes the file. A rank is killed."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lab import Lab, allow, python, rig

MODEL = """
gate(1)
sh(": >far/a; ln far/a b 2>/dev/null; sleep 0.1; touch far/a")
gate(2)
"""
prepare = lambda work, far: (work / "far").symlink_to(far)
lab = Lab("-n 1 " + python(MODEL), prepare, "--interval off --allow-memory-store", own=True)
lab.reach(1) and lab.commit(120) or rig.void("no commit")
for fault in ["rank"]:
    lab.reach(2), allow(1), lab.lose(fault)
lab.judge()
