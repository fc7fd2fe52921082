#!/usr/bin/env python3
"""A `--from N` that is refused with 65 on other nodes loses the newest commit, if the archive was behind.

`control`: the refused command is left out."""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import lab
import rig

MODEL = lab.python("""
import random
setting, state = get("namelist"), random.randbytes(1 << 20)
for step in range(1, 5): gate(step), put("out" + os.environ["OMPI_COMM_WORLD_RANK"], f"{step}\\n", "a")
""")
cwd, archive = rig.fresh(), rig.fresh()
lab.sh("mount", "-t", "tmpfs", "-o", "mode=700", "none", archive), (cwd / "namelist").write_text("1")
OPTIONS = f"--local-nodes 2 --interval off --exclude {lab.GATES} --archive {archive}"
reach = lambda n: (lab.allow(n), job.until((lab.GATES / f"at.{n}").exists) or rig.void(job.said()[-300:]), time.sleep(0.5))
lab.allow(0)
job = rig.Job(OPTIONS, f"-n 2 {MODEL}", cwd)
for n in (1, 2):
    reach(n), job.ask("snapshot"), job.nth("snapshot_archived", n)
# The allocation is killed before the next commit has been archived.
reach(3)
asking = lab.subprocess.Popen([rig.CUTLINE, "snapshot", "--dir", job.dir])
job.nth("snapshot_committed", 3), lab.everybody(signal.SIGSTOP)
while lab.everybody(signal.SIGKILL):
    job.process.poll(), asking.poll(), time.sleep(0.02)
note = lab.subprocess.run([rig.CUTLINE, "status", "--json", "--dir", archive], capture_output=True).stdout
rig.json.loads(note)["archived"] == 2 or rig.void("the archive is not behind")
if not lab.IS_CONTROL:
    # The user mends the namelist, and asks for snapshot 1 on other nodes.
    (cwd / "namelist").write_text("2")
    other = rig.Job(OPTIONS + " --from 1", f"-n 2 {MODEL}", cwd)
    other.wait(90) == 65 and "without --from the job resumes as it is" in other.said() or rig.void(other.said()[-300:])
    print(other.said()), (cwd / "namelist").write_text("1")
job = rig.Job(OPTIONS, f"-n 2 {MODEL}", cwd, job.home)
lab.allow(9)
code, restored = job.wait(90), job.nth("restore_started")["snapshot"]
print(job.said()[:400])
if restored != 3:
    rig.broken(f"the first nodes, which held commit 3, resume from snapshot {restored} without a word (exit code {code})")
rig.held("the job resumes from commit 3")
