#!/usr/bin/env python3
"""B1664: after a power cut, a job that is alone looks at a symbolic link that leads nowhere, with `stat` and with `lstat`."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lab import Lab, allow, python, rig

MODEL = """
gate(1)
for n in range(100): os.path.exists(f"absent{n}")
gate(2)
put("result", str([look("link") for look in (os.path.exists, os.path.lexists, os.path.exists)]))
"""
prepare = lambda work, _: (work / "link").symlink_to("nowhere")
lab = Lab("-n 1 " + python(MODEL), prepare, "--interval off --allow-memory-store")
lab.reach(1) and lab.commit(120) and lab.reach(2) or rig.void("no commit")
allow(1)
lab.lose("power")
lab.judge()
