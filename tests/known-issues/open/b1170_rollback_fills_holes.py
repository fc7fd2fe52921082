#!/usr/bin/env python3
"""A hole that the lost work wrote into comes back as data, so the redone tar -S makes another archive, and the run ends with 0.

control: no loss.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lab import IS_CONTROL, Lab, python, rig

MODEL = """
with open("field", "wb") as f: f.write(b"x"), f.truncate(8 << 20)
gate(1)
sh("tar --sparse --mtime=@1 -cf field.tar field")
with open("field", "r+b") as f: f.seek(4 << 20), f.write(b"y" * 100000)
gate(2)
"""
lab = Lab("-n 1 " + python(MODEL), lambda *_: None)
lab.reach(1) and lab.commit() and lab.reach(2) or rig.void("no commit")
IS_CONTROL or lab.lose("rank")
lab.judge()
