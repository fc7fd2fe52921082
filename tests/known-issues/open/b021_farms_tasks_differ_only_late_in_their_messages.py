#!/usr/bin/env python3
"""B21: in a task farm, a task gets another's input if the two differ only after the first KiB of their messages.

After a loss the workers keep their order, and the tasks do not.

`control`: no node is lost.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

MODEL = """
if world.rank == 0:
    at("saved")
    for task, worker in zip("21" if exists(f"{CUES}/other") else "12", [1, 2]):
        world.Send(b"h" * 2048 + task.encode(), worker); world.Recv(answer := bytearray(1), worker)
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
scene.right_or_stopped("1:1 2:2", "2:2 1:1")
