#!/usr/bin/env python3
"""B2550: the lost work has given an input a second name, a script removes the input, and the power is cut.

The input must stay away, or the run must stop. With `control` the job only reads it.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lab import IS_CONTROL, Lab, allow, python, rig

use = 'get("input")' if IS_CONTROL else 'os.link("input", "staged")'
lab = Lab("-n 1 " + python(f"gate(1), {use}, gate(2)"), lambda near, far: (near / "input").write_text("one\n"))
(lab.reach(1) and lab.commit() and lab.reach(2)) or rig.void(lab.job.said())
(lab.work / "input").unlink()
subprocess.run(["sync", "-f", lab.work], check=True)
lab.strike("power")
allow(9)
code, is_back = lab.job.wait(), (lab.work / "input").exists()
(rig.held if code in (0, 2, 65) and not is_back else rig.broken)(f"exit code {code}; the input is back: {is_back}")
