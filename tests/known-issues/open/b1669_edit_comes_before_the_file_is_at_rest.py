#!/usr/bin/env python3
"""B1669: on another disk than the journal's, an edit of an open file is undone if the power fails within a second or two of the job's write.

`control`: the job is killed, and the disks keep their power.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import held
from scene import CONTROL, Disk, Scene

work, other = Disk(), Disk()
output = other.run / "history"
MODEL = f"""
write("{output}", "units=C,"); at("saved")
os.pwrite(os.open("{output}", os.O_RDWR), b"units=C,record", 0); at("written")
"""
scene = Scene(MODEL, cwd=work.run)
scene.save()
scene.step("saved", "written")
scene.script(f"sleep 0.05; printf units=K | dd of={output} conv=notrunc,fsync status=none")
scene.hold_all(), scene.job.stop()
CONTROL or (work.cut_power(), other.cut_power())
scene.again()
code = scene.finish()
held(f"a stop: {scene.last_words()}") if code == 65 else scene.judge(code, ["units=K,record"], output.read_text)
