#!/usr/bin/env python3
"""In the working directory, `status`, `files --settled` and `confirm` answer for an old job that `--fresh` has given up.

The archives have the names that a batch job gives them by default: one for each command. `control`: the first job succeeds."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import lab
import rig

MODEL = lab.python("""
import sys
put("out", sys.argv[1]), gate(1), sys.exit(int(sys.argv[1]))
""")
cwd = rig.fresh()
OPTIONS = f"--local-nodes 1 --spares 1 --interval off --exclude {lab.GATES} --archive .cutline.archive-"
ask = lambda *words: subprocess.run([rig.CUTLINE, *words], cwd=cwd, capture_output=True, text=True, timeout=60, check=False)
lab.allow(0)
job = rig.Job(OPTIONS + "0000000a", f"-n 1 {MODEL} {'00' if lab.IS_CONTROL else 7}", cwd)
job.until((lab.GATES / "at.1").exists), job.ask("snapshot"), job.nth("snapshot_archived"), lab.allow(9), job.wait(60)
lab.allow(0), (lab.GATES / "at.1").unlink()
job = rig.Job(OPTIONS + "0000000b --fresh", f"-n 1 {MODEL} 0", cwd)
job.until((lab.GATES / "at.1").exists) or rig.void(job.said()[-300:])
during = ask("status")
lab.allow(9)
job.wait(60) == 0 or rig.void(job.said()[-300:])
status, files, confirm = ask("status", "--exit-code"), ask("files", "--settled"), ask("confirm", "--", "true")
print(during.stderr, status.stdout, confirm.stderr, sep="")
found = (during.returncode, status.returncode, files.stdout.split(), confirm.returncode)
if found != (0, 0, [str(cwd / "out")], 0):
    rig.broken(f"status while it ran, status --exit-code, files --settled and confirm gave {found}")
rig.held("the commands answer for the new job")
