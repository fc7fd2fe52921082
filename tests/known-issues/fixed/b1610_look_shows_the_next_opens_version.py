#!/usr/bin/env python3
"""B1610: redone work's n-th look finds what the lost work's did, so a steering file takes effect at the step where it would have.

At each step the model looks at its settings, and reads them again only if their time has changed. A script that has seen step 2 replaces
them, and the model reads them at step 3. Then a node is lost. Every plain run gives "1 1 2".

`mv`, `edit`: how the script changes the file. `size`: the model reads a mailbox once it is not empty. `server`: `mv`, on a file server.
`always`: the model opens the file at each step, which holds.
`control`: no node is lost.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import void
from scene import CONTROL, Scene, file_server, form

FORM = form("mv", "edit", "size", "server", "always")
server = file_server() if FORM == "server" else None
scene = Scene(
    f"""
    look = lambda: os.stat("settings").{"st_size" if FORM == "size" else "st_mtime_ns"}
    seen, value = look(), read("settings") or "1"
    for step in "saved", "one", "two":
        at(step)
        if (now := look()) != seen or {FORM == "always"}: seen, value = now, read("settings")
        say(value)
    at("three")""",
    "touch settings" if FORM == "size" else "echo 1 >settings",
    f"--shared {server}" if server else "",
    server,
)
scene.save()
scene.step("saved", "one"), scene.step("one", "two")
scene.script("echo 2 >settings" if FORM in ("edit", "size") else "echo 2 >next; mv next settings")
scene.step("two", "three")
scene.result() == "1 1 2" or void(f"before the loss, the model has said {scene.result()!r}")
CONTROL or scene.lose()
scene.right_or_stopped("1 1 2")
