#!/usr/bin/env python3
"""B1613: a damaged journal stops the run, and so does a damaged log of what lost work has read.

The model reads an input, which a script then replaces, and reads it again. One bit of the rank's log of reads goes bad, in the note of
the first read. Then a node is lost. There is no power cut. Every plain run gives "1 2".

`emptied`: the log loses all its bytes. `deleted`: it is removed, which holds. `intact`: it is left alone, which holds. `control`: no node is lost.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import matching
from scene import CONTROL, Scene, form

FORM = form("flipped", "emptied", "deleted", "intact")
scene = Scene('at("saved"); say(read("forcing")); at("one"); say(read("forcing")); at("two")', "echo 1 >forcing")
scene.save()
scene.step("saved", "one")
scene.script("echo 2 >next; mv next forcing")
scene.step("one", "two")
log = max(matching(scene.cwd, ".cutline-*/epoch.*/reads.0"))
data = bytearray(log.read_bytes())
data[data.index(b"forcing")] ^= FORM == "flipped"
log.unlink() if FORM == "deleted" else log.write_bytes(b"" if FORM == "emptied" else data)
CONTROL or scene.lose()
scene.right_or_stopped("1 2")
