#!/usr/bin/env python3
"""B710: a job resumes after a power cut.

The model has an old log open on another disk than its journal, and has not written to it. After a snapshot another program empties
the log, and the power is cut.

`control`: the job is only killed.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Disk, Scene, fresh, shell

disk, log = Disk(), fresh() / "log"
MODEL = f'log = open("{log}", "a"); at("saved"); log.write("new"); log.close()'
scene = Scene(MODEL, f"echo long ago >{log}", f"--archive {fresh()} --shared {log.parent}", disk.run)
scene.save()
log.write_text("")
scene.job.stop()
if not CONTROL:
    shell(f"sync -f {disk.top}")
    disk.cut_power()
scene.again()
scene.goes_on("new", found=log.read_text)
