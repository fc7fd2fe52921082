#!/usr/bin/env python3
"""B1030: redone work must read what the lost work read, also from a file that the job itself has written.

The model writes `params`, and reads it back at each of two steps. A script that has seen step 1 corrects one byte in place. Then a node is lost.
Every plain run gives "1 2".

`closed`: the lost work has made the file, and opens it for each step.
`open`: the model has had it open for reading and writing since before the snapshot, and updates a counter in it.
`chmod`: the script changes the mode, and the model looks at that.
`put-back`: having seen step 2, the script puts the old byte and the old time back.
`control`: no node is lost.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import fresh
from scene import CONTROL, Scene, form

FORM = form("closed", "open", "chmod", "put-back")
before, first, look = {
    "open": (
        'write("params", "1 0"); fd = os.open("params", os.O_RDWR)',
        'os.pwrite(fd, b"7", 2)',
        "os.pread(fd, 1, 0).decode()",
    ),
    "chmod": (
        "pass",
        'write("params", "1"); os.chmod("params", 0o644)',
        '2 if os.stat("params").st_mode & 0o100 else 1',
    ),
}.get(FORM, ("pass", 'write("params", "1")', 'read("params")'))
scene = Scene(f'{before}; at("saved"); {first}; say({look}); at("one"); say({look}); at("two")')
scene.save()
scene.step("saved", "one")
time.sleep(0.1)
stamp = fresh() / "stamp"
scene.script("chmod +x params" if FORM == "chmod" else f"touch -r params {stamp}; printf 2 1<>params")
scene.step("one", "two")
if FORM == "put-back":
    scene.script(f"printf 1 1<>params; touch -r {stamp} params")
CONTROL or scene.lose()
scene.right_or_stopped("1 2")
