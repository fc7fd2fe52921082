#!/usr/bin/env python3
"""B984: an ordinary command on the working directory must not cost the run.

The model appends to its output. After a commit, the user runs one command in the working directory, which changes nothing for a plain run. Later a node is lost.

`chmod`: `chmod -R g+rwX .`
`links`: `find . -xtype l -delete`
`links-then-saved`: `find . -type l -delete`, and the loss comes only after the snapshot that the job then takes by itself.
`empty`: `find . -type d -empty -delete`, which comes after the loss. A snapshot must then still commit.
`files`: `find . -empty -delete`
`control`: there is no such command.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import broken
from scene import CONTROL, Scene, form

COMMANDS = {
    "chmod": "chmod -R g+rwX .",
    "links": "find . -xtype l -delete",
    "links-then-saved": "find . -type l -delete",
    "empty": "find . -type d -empty -delete",
    "files": "find . -empty -delete",
}
FORM = form(*COMMANDS)
COMMAND = COMMANDS[FORM]
scene = Scene('say(1); at("saved"); say(2); write("draft", "1"); os.rename("draft", "restart"); at("two"); say(3)')
scene.save()
scene.step("saved", "two")
if FORM == "empty":
    scene.lose(), scene.reach("saved")
CONTROL or scene.script(f"{COMMAND} || true")
if FORM == "links-then-saved" and not CONTROL:
    scene.job.until(lambda: scene.job.events("snapshot_committed")[1:]) or broken("the job has not saved itself")
if FORM != "empty":
    scene.lose()
elif not any(scene.try_snapshot(15) for _ in range(2)):
    broken(
        f"no snapshot has committed in 30 s, and {len(scene.job.events('snapshot_aborted'))} have aborted: {scene.last_words()}"
    )
scene.goes_on("1 2 3")
