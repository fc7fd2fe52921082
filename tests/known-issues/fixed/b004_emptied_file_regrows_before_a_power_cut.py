#!/usr/bin/env python3
"""B4: a script that empties a file of lost work must not act twice unnoticed.

The model opens `batch` for each record, and writes at its end, as Fortran's `position='append'` does. A script moves the records
away with `cat batch >>all && : >batch`. The model writes the next record, and the power is cut. `all` must end as "1 2".

`control`: the power is not cut.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import fresh
from scene import CONTROL, Disk, Scene

disk, collected = Disk(), fresh() / "all"
scene = Scene(
    """
    def record(number):
        fd = os.open("batch", os.O_WRONLY | os.O_CREAT)
        os.lseek(fd, 0, os.SEEK_END), os.write(fd, b"%d\\n" % number), os.close(fd)
    at("saved"); record(1); at("one"); record(2); at("two")
""",
    cwd=disk.run,
)
collect = lambda: scene.script(f"cat batch >>{collected} && : >batch")
scene.save()
scene.step("saved", "one"), time.sleep(3), collect()
scene.step("one", "two"), time.sleep(3)
if not CONTROL:
    scene.job.stop(), disk.cut_power(), scene.again()
scene.right_or_stopped("1 2", found=lambda: collect() or " ".join(collected.read_text().replace("\0", "").split()))
