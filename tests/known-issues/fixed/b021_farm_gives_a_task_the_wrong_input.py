#!/usr/bin/env python3
"""B21: in a task farm, each task must get the input that was staged for it, or the run must stop.

Rank 0 hands out two tasks, and a script stages each task's input under one name. After a loss the other worker is the first to be free.
Every plain run gives "1:1 2:2", whoever does which task.

`long`: one rank reads each version, which the documents say is caught. But the task's number comes after a header of 64 bytes.
`order`: likewise, but the workers keep their order and the tasks do not, so only the messages show it.
`teams`: two ranks read each version. docs/limits.md has this one.
`control`: no node is lost.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene, form

FORM = form("long", "order", "teams")
size, header = (2, 0) if FORM == "teams" else (1, 64)
scene = Scene(
    f"""
    if world.rank == 0:
        at("saved")
        teams = [range(1, 1 + {size}), range(1 + {size}, world.size)][::-1 if exists(f"{{CUES}}/other") else 1]
        for task, team in sorted(zip("12", teams), key=lambda it: it[1][0] * {FORM == "order"}):
            for worker in team: world.Send(b"h" * {header} + task.encode(), worker)
            for worker in team: world.Recv(answer := bytearray(1), worker)
            say(f"{{task}}:{{answer.decode()}}"); at(task)
    else:
        world.Recv(bytearray({header} + 1), 0)
        world.Send(read("input").encode(), 0)
""",
    "echo 1 >input",
    ranks=1 + 2 * size,
    on_all=True,
)
scene.save()
scene.step("saved", "1"), scene.script("echo 2 >next; mv next input")
scene.step("1", "2")
(scene.cues / "other").touch()
CONTROL or scene.lose()
scene.right_or_stopped("2:2 1:1" if FORM == "order" and not CONTROL else "1:1 2:2")
