#!/usr/bin/env python3
"""B1612: redone work's n-th look finds what the lost work's did, also at what is no regular file.

At each step the model looks at the time of its inbox, and lists that only if the time has changed. A script that has seen step 2 delivers
a second file, and the model counts it at step 3. Then a node is lost. Every plain run gives "1 1 2".

`link`: it watches a symbolic link's own time, and the script points that elsewhere. `kind`: it waits for a file to give way to a directory.
`unlinked`: it keeps its settings open, and opens them anew once `fstat` shows no link. `control`: no node is lost.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import void
from scene import CONTROL, Scene, form

FORMS = {
    "directory": ('os.stat("in").st_mtime_ns', 'len(os.listdir("in"))', "mkdir in; touch in/a", "touch in/b"),
    "link": ('os.lstat("in").st_mtime_ns', 'read("in")', "echo 1 >a; echo 2 >b; touch -r a b; ln -s a in", "ln -sf b in"),
    "kind": ('os.path.isdir("in")', "1 + seen", "touch in", "rm in; mkdir in"),
    "unlinked": ("os.fstat(fd).st_nlink", 'read("in")', "echo 1 >in", "echo 2 >next; mv next in"),
}
look, use, inputs, script = FORMS[form(*FORMS)]
scene = Scene(
    f"""
    fd = {"fd" in look} and os.open("in", os.O_RDONLY)
    seen = {look}; value = {use}
    for step in "saved", "one", "two":
        at(step)
        if (now := {look}) != seen: seen = now; value = {use}
        say(value)
    at("three")""",
    inputs,
)
scene.save()
scene.step("saved", "one"), scene.step("one", "two")
scene.script(script)
scene.step("two", "three")
scene.result() == "1 1 2" or void(f"before the loss, the model has said {scene.result()!r}")
CONTROL or scene.lose()
scene.right_or_stopped("1 1 2")
