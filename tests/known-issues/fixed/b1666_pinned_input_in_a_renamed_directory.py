#!/usr/bin/env python3
"""B1666: after a power cut, a job that is alone renames the directory of its open input, and reads that again."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lab import Lab, allow, python, rig

MODEL = """
held = open("old/a")
gate(1)
for n in range(100): os.path.exists(f"absent{n}")
gate(2)
os.rename("old", "new"), put("result", get("new/a"))
"""
prepare = lambda work, _: ((work / "old").mkdir(), (work / "old/a").write_text("given"))
lab = Lab("-n 1 " + python(MODEL), prepare, "--interval off --allow-memory-store")
lab.reach(1) and lab.commit(120) and lab.reach(2) or rig.void("no commit")
allow(1)
lab.lose("aged")
lab.judge()
