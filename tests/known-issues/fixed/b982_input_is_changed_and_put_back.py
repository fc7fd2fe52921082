#!/usr/bin/env python3
"""B982, B21: redone work must read what the lost work read, also if the input has been put back since.

The model only reads `input`, at each of two steps. A script that has seen step 1 changes it, and puts it back when it has seen step 2.
Then a node is lost. Every plain run gives "1 2".

`cut-back`: the input is open. The script appends a record, and later cuts it off.
`edited`: the input is open. The script overwrites a byte, as for a steering switch, and later sets it back.
`mapped`: likewise, and the input is mapped.
`control`: no node is lost.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene, form

FORM = form("cut-back", "edited", "mapped")
before, look = {
    "cut-back": ("pass", "len(os.pread(fd, 4, 0).split())"),
    "edited": ("pass", "os.pread(fd, 1, 0).decode()"),
    "mapped": ("view = mmap.mmap(fd, 0, prot=mmap.PROT_READ)", "view[:1].decode()"),
}[FORM]
change, undo = (
    ("echo 2 >>input", "truncate -s 2 input") if FORM == "cut-back" else ("printf 2 1<>input", "printf 1 1<>input")
)
scene = Scene(
    f'fd = os.open("input", 0); {before}; at("saved"); say({look}); at("one"); say({look}); at("two")', "echo 1 >input"
)
scene.save()
scene.step("saved", "one"), scene.script(change)
scene.step("one", "two"), scene.script(undo)
CONTROL or scene.lose()
scene.right_or_stopped("1 2")
