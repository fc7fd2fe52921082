#!/usr/bin/env python3
"""B1669: a file on another disk than the journal's is sealed when it comes to rest, and that seal stops no job that is alone.

The model keeps its output open. Then both disks lose their power.

`edit`: a script has corrected the file three seconds after the model's write.
`alone`: the model has written to it again, and that has reached the disk.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import Disk, Scene, form

FORM = form("edit", "alone")
work, other = Disk(), Disk()
output = other.run / "history"
MODEL = f"""
write("{output}", "units=C,"); at("saved")
fd = os.open("{output}", os.O_RDWR); os.pwrite(fd, b"units=C,1", 0); at("first")
os.pwrite(fd, b"2", 9); os.fsync(fd); at("second")
"""
scene = Scene(MODEL, cwd=work.run)
scene.save()
scene.step("saved", "first")
scene.script("sleep 3")
if FORM == "edit":
    scene.script(f"printf units=K | dd of={output} conv=notrunc,fsync status=none")
else:
    scene.step("first", "second")
scene.hold_all(), scene.job.stop()
work.cut_power(), other.cut_power()
scene.again()
if FORM == "edit":
    scene.right_or_stopped("units=K,12", found=output.read_text)
scene.goes_on("units=C,12", found=output.read_text)
