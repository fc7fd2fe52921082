#!/usr/bin/env python3
"""B1669: a script makes a file of the lost work read-only, and the power is cut.

The file must keep that mode, or the run must stop. With `control` the script makes it executable.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lab import IS_CONTROL, Lab, allow, python, rig

lab = Lab("-n 1 " + python('put("out", "one"), gate(1), put("out", "two"), gate(2)'), lambda near, far: None)
(lab.reach(1) and lab.commit() and lab.reach(2)) or rig.void(lab.job.said())
out = lab.work / "out"
wanted = out.stat().st_mode | 0o100 if IS_CONTROL else out.stat().st_mode & ~0o200
out.chmod(wanted)
subprocess.run(["sync", "-f", lab.work], check=True)
lab.strike("power")
allow(9)
code, mode = lab.job.wait(), out.stat().st_mode
(rig.held if code in (0, 2, 65) and mode == wanted else rig.broken)(f"exit code {code}, and the mode is {mode:o}")
