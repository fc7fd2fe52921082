#!/usr/bin/env python3
"""B21, which docs/limits.md calls a limit: "the result is that of `mpirun` with the same change". It is not.

The model takes a constant from the user's own environment, and reports it. Having seen that, the user installs the version for the next
experiment, which a plain run never notices. Then a node is lost, and the job computes with the new constant.

`start`: a module in `venv/lib/python3/site-packages`, and the loss comes before the first commit.
`later`: the model imports it after a commit.
`data`: a plain data file, after a commit. Its path only happens to contain `/lib/python`.
`control`: the same files lie in another directory.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import fresh, held
from scene import CONTROL, Scene, form

FORM = form("start", "later", "data")
place = fresh() / (
    "modules" if CONTROL else "lib/python-tools/data" if FORM == "data" else "venv/lib/python3/site-packages"
)
name, text, use = (
    ("co2", "", f'read("{place}/co2")') if FORM == "data" else ("physics.py", "CO2=", '__import__("physics").CO2')
)
scene = Scene(
    f'sys.path.append("{place}"); at("saved"); say({use}); at("used")',
    f"mkdir -p {place}; echo {text}280 >{place}/{name}",
)
scene.reach("saved") if FORM == "start" else scene.save()
scene.step("saved", "used")
scene.script(f"echo {text}560 >{place}/new; mv {place}/new {place}/{name}")
scene.lose()
if FORM == "start" and (code := scene.finish()) in (2, 65) and name in scene.job.said():
    held(f"a stop with {code}: {scene.last_words()}")
scene.right_or_stopped("280")
