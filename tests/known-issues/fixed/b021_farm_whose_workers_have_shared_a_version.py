#!/usr/bin/env python3
"""B21: in a task farm, each task must get the input that was staged for it, although all workers have first read one version.

After a loss the other worker is the first to be free.

`control`: no node is lost.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

MODEL = """
at("saved"); world.rank and read("input"); world.Barrier()
if world.rank == 0:
    for task, worker in zip("12", [2, 1] if exists(f"{CUES}/other") else [1, 2]):
        world.Send(task.encode(), worker); world.Recv(answer := bytearray(1), worker)
        say(f"{task}:{answer.decode()}"); at(task)
else:
    world.Recv(bytearray(4096), 0); world.Send(read("input").encode(), 0)
"""
scene = Scene(MODEL, "echo 1 >input", ranks=3, on_all=True)
scene.save()
scene.step("saved", "1"), scene.script("echo 2 >next; mv next input")
scene.step("1", "2")
(scene.cues / "other").touch()
CONTROL or scene.lose()
scene.right_or_stopped("1:1 2:2")
