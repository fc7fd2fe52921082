#!/usr/bin/env python3
"""B3440. After --step-back, the redone work reads a file that only the abandoned work had made, and ends with 0.

A passing fault (a flipped bit) makes the model write `correction`. That is committed, the next step reads it, and the model aborts.
`from`: the job ends with 134, and --from 1 takes the place of --step-back. `control`: no snapshot after the fault, so a plain restore cures it."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import lab
import rig

MODEL = lab.python(f"""
gate(1)
is_bad = os.path.lexists("{lab.GATES}/flip")
if is_bad: put("correction", "-999")
gate(2)
value = get("correction") if os.path.exists("correction") else "0"
gate(3)
if is_bad: os.abort()
put("result", value)
""")
BY_HAND = "from" in sys.argv
OPTIONS = f"--local-nodes 1 --spares 2 --keep 3 --interval off --exclude {lab.GATES}" + " --step-back" * (not BY_HAND)
reach = lambda n: (lab.allow(n), job.until((lab.GATES / f"at.{n}").exists) or rig.void(job.said()[-300:]))
lab.allow(0)
job = rig.Job(OPTIONS, f"-n 1 {MODEL}")
reach(1), job.ask("snapshot")
(lab.GATES / "flip").touch(), reach(2), (lab.GATES / "flip").unlink()
lab.IS_CONTROL or job.ask("snapshot")
lab.allow(9)
code = job.wait(90)
if BY_HAND and code == 134:
    job = rig.Job(OPTIONS + " --from 1", f"-n 1 {MODEL}", job.cwd, job.home)
    code = job.wait(90)
print(job.said()[-700:])
job.events("restore_started")[-1]["snapshot"] == 1 or rig.void("the job did not go back to snapshot 1")
code == 0 or rig.broken(f"a job that nobody has touched ends with {code}")
result, names = (job.cwd / "result").read_text(), sorted(it.name for it in job.cwd.iterdir())
if result != "0":
    rig.broken(f"exit code 0 with the result {result}, not 0; it was read from a file that does not exist (the directory has {names})")
rig.held("the result is 0")
