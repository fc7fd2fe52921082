#!/usr/bin/env python3
"""B1667: after a power cut, a job that is alone appends to a file, and reads a symbolic link to that."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lab import Lab, allow, python, rig

MODEL = """
gate(1)
for n in range(100): os.path.exists(f"absent{n}")
gate(2)
put("a", "more", "a"), put("result", os.readlink("link"))
"""
prepare = lambda work, _: ((work / "a").write_text("given"), (work / "link").symlink_to("a"))
lab = Lab("-n 1 " + python(MODEL), prepare, "--interval off --allow-memory-store")
lab.reach(1) and lab.commit(120) and lab.reach(2) or rig.void("no commit")
allow(1)
lab.lose("aged")
lab.judge()
