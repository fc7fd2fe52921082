#!/usr/bin/env python3
"""B1789 (Q5): `verify` does not pass a stopped job on one machine whose files cannot be rolled back.

After a kill, `journal` removes the files in the journal's `disk`, and `output` a file that the commit needs. `control`: nothing.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import broken, held
from scene import CONTROL, Scene, form

scene = Scene('say(1); at("saved"); say(2); at("lost")')
scene.save(), scene.step("saved", "lost"), scene.job.stop()
CONTROL or scene.script("rm result" if form("journal", "output") == "output" else "find .cutline-*/disk -maxdepth 1 -type f -delete")
answer = scene.job.ask("verify")
scene.again()
code = scene.finish()
(broken if code and not answer.returncode else held)(f"{answer.stdout.strip()!r}, and the resume gives {code}: {scene.last_words()}")
