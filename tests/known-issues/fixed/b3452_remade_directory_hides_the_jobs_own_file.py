#!/usr/bin/env python3
"""B3452. After an ordinary loss, a rank does not see a file that it has itself just moved into place.

The model either discards a trial (`rm -r trial; mkdir trial`) or accepts it (`mv trial best`), and then looks for `best/state`. The lost work discards, and the redone work accepts,
as a choice by the clock or by chance would. `control`: the lost work does not make the directory again."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import lab
import rig

MODEL = lab.python(f"""
import shutil
os.mkdir("trial"), os.mkdir("best"), put("trial/state", "42"), gate(1)
if os.path.lexists("{lab.GATES}/accept"): os.rename("trial", "best")
else: shutil.rmtree("trial"), {lab.IS_CONTROL} or os.mkdir("trial")
state = get("best/state") if os.path.exists("best/state") else "cold start"
gate(2), put("result", state)
""")
reach = lambda n: (lab.allow(n), job.until((lab.GATES / f"at.{n}").exists) or rig.void(job.said()[-300:]))
lab.allow(0)
job = rig.Job(f"--local-nodes 1 --spares 2 --interval off --exclude {lab.GATES}", f"-n 1 {MODEL}")
reach(1), job.ask("snapshot"), reach(2)
(lab.GATES / "accept").touch(), job.destroy(job.rank(0)["node"]), job.nth("restore_finished"), lab.allow(9)
code = job.wait(60)
print(job.said()[-600:])
code == 0 or rig.broken(f"a job that nobody has touched ends with {code}")
result, names = (job.cwd / "result").read_text(), os.listdir(job.cwd / "best")
names == ["state"] or rig.void("the redone work did not accept the trial")
rig.held("the rank has found its file") if result == "42" else rig.broken(f"exit code 0 with the result {result!r}, although the rank had just put best/state there")
