#!/usr/bin/env python3
"""B2545: a script replaces an output that was open at the cut with a file of the same size, and everything is killed.

The job has closed it meanwhile, so the journal has a copy and no link. The run must stop, or leave the script's file.
With `control` the new file is longer. With `own` the directory is on the machine's own disk.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lab import IS_CONTROL, Lab, allow, python, rig

model = 'put("log", "one"); f = open("log", "a"); gate(1), f.close(), gate(2)'
lab = Lab("-n 1 " + python(model), lambda near, far: None, own="own" in sys.argv)
(lab.reach(1) and lab.commit() and lab.reach(2)) or rig.void(lab.job.said())
log, new, text = lab.work / "log", lab.work / "new", "a longer one" if IS_CONTROL else "two"
lab.job.until(lambda: log.stat().st_nlink == 1)
new.write_text(text)
new.rename(log)
lab.strike("kill")
allow(9)
code, found = lab.job.wait(), log.read_text()
(rig.held if code in (0, 2, 65) and found == text else rig.broken)(f"exit code {code}, with {found!r}")
