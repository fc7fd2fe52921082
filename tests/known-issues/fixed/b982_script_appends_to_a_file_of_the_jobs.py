#!/usr/bin/env python3
"""B982: a record that a script appends must reach redone work at the step at which it reached the lost work.

The model both writes and reads `records`, and counts them at each of two steps. A script that has seen step 1 appends one. Then a node is lost.

`early`: the model appends too. The record stays, and step 1 sees it.
`never`: the model writes at an offset. The record is taken out, and no step sees it.
`mapping`: the model writes and reads through a shared mapping, and the record lands within its last page.
`server`: like `early`, on a file server, and the script's append comes within a moment of the job's.
`control`: no node is lost.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene, file_server, form

FORM = form("early", "never", "mapping", "server")
COUNT = "len(os.pread(fd, 99, 0).split())"
MAP = """import ctypes; libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p
view = (ctypes.c_char * 99).from_address(libc.mmap(None, 4096, 3, 1, fd, 0))"""
flags, before, own, count, right = {
    "never": ("0", "", 'os.pwrite(fd, b"7", 0)', COUNT, "1 2"),
    "mapping": ("0", MAP, 'view[0] = b"7"', "len(view.value.split())", "1 2"),
}.get(FORM, ("os.O_APPEND", "", 'os.write(fd, b"7\\n")', COUNT, "2 3"))
cwd = file_server() if FORM == "server" else None
scene = Scene(
    f"""fd = os.open("records", os.O_RDWR | os.O_CREAT | {flags}); os.write(fd, b"1\\n")
{before}
at("saved"); {own}; say({count}); at("one"); say({count}); at("two")""",
    options=f"--shared {cwd}" if cwd else "",
    cwd=cwd,
)
scene.save()
scene.step("saved", "one")
scene.script("echo 2 >>records")
scene.step("one", "two")
CONTROL or scene.lose()
scene.right_or_stopped(right)
