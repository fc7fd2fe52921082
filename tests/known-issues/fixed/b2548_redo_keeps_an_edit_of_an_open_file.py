#!/usr/bin/env python3
"""B2548: a script edits a file that the lost work has open, and of which the journal has no copy. Then the power is cut.

The run stops, and is resumed with `--if-taken redo`. The file must then be the job's own, or the run must stop again.
With `kill` the power stays on. With `control` the lost work has closed the file.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lab import IS_CONTROL, Lab, allow, python, rig

write = 'put("out", "b", "r+")' if IS_CONTROL else 'os.write(os.open("out", os.O_WRONLY), b"b")'
model = f'put("out", "a" * 200000), gate(1), {write}, gate(2)'
lab = Lab("-n 1 " + python(model), lambda near, far: None)
(lab.reach(1) and lab.commit() and lab.reach(2)) or rig.void(lab.job.said())
out = lab.work / "out"
then = out.stat().st_mtime_ns
while out.stat().st_mtime_ns == then:
    time.sleep(0.01)
    with out.open("r+") as file:
        file.seek(199999)
        file.write("X")
subprocess.run(["sync", "-f", lab.work], check=True)
lab.strike("kill" if "kill" in sys.argv else "power")
allow(9)
lab.job.wait() == 65 or rig.void(lab.job.said())
lab.options += " --if-taken redo"
lab.start()
code, found = lab.job.wait(), out.read_text()[-1]
(rig.held if code == 65 or (code, found) == (0, "a") else rig.broken)(f"exit code {code}, and the last byte is {found}")
