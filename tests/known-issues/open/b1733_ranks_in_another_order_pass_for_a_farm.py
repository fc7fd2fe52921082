#!/usr/bin/env python3
"""B1733: a closed input may change at any time, and redone work gets the old version (replaced-inputs.md; P14).

Each of two ranks reads `params` once, at its own pace. The user edits it between the two reads. After a loss, rank 1 happens to come first.
There is no farm: each rank does the same work after the same messages.

`control`: no node is lost.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

scene = Scene(
    """
    at("saved"); at(f"read{world.rank}"); value = read("params"); at(f"done{world.rank}")
    values = world.gather(value); world.rank or say(" ".join(values))""",
    "echo 1 >params",
    on_all=True,
)
scene.save(), scene.go("saved"), scene.step("read0", "done0")
scene.script("sed -i s/1/2/ params")
scene.step("read1", "done1")
CONTROL or scene.lose()
scene.go("saved"), scene.redo("read1", "done1")
scene.goes_on("1 2")
