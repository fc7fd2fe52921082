#!/usr/bin/env python3
"""B1669; P20: a rollback never destroys what somebody else wrote.

The model writes its output to another disk than the one with the undo journal. A script corrects the finished file in place, and syncs.
Then both disks lose their power.

`control`: the job is killed, and the disks keep their power. The run then stops, as it should.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import sys

from rig import held
from scene import CONTROL, Disk, Scene

work, other = Disk(), Disk()
output = other.run / "history"
scene = Scene(f"""
    write("{output}", "units=C,")
    at("saved")
    write("{output}", "units=C,record", "r+")
    at("written")
""", cwd=work.run)
scene.save()
scene.step("saved", "written")
scene.script(f"sleep 0.05; printf units=K | dd of={output} conv=notrunc,fsync status=none")
scene.hold_all(), scene.job.stop()
CONTROL or (work.cut_power(), other.cut_power())
scene.again()
code = scene.finish()
if code in (2, 65) and scene.is_restorable():
    held(f"a stop with {code}, and the commit is intact: {scene.last_words()}")
scene.judge(code, ["units=K,record"], output.read_text)
