#!/usr/bin/env python3
"""B1661: the job extends an input on another file system, and removes it after a commit. Two rollbacks make it again."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lab import Lab, allow, python, rig

MODEL = """
with open("far/a", "r+") as file: file.seek(0, 2), file.write("more")
gate(1)
sh("gzip -n far/a")
gate(2)
"""
prepare = lambda work, far: ((work / "far").symlink_to(far), (far / "a").write_text("given"))
lab = Lab("-n 1 " + python(MODEL), prepare, "--interval off --allow-memory-store")
lab.reach(1) and lab.commit(120) or rig.void("no commit")
for fault in ["rank", "kill"]:
    lab.reach(2), allow(1), lab.lose(fault)
lab.judge()
