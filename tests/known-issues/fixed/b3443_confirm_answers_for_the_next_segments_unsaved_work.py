#!/usr/bin/env python3
"""`confirm` vouches for unsaved work, if its look lasts into the next segment of a chain.

The archives are laid out as job.sbatch does it. `control`: confirm is started in the second segment."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import lab
import rig

MODEL = lab.python("""
import sys
year = int(sys.argv[1])
gate(10 * year), put(f"year{year}.done", os.urandom(8).hex()), gate(10 * year + 1)
""")
cwd = rig.fresh()
(chain := cwd / "cutline-archive-1234").mkdir(mode=0o700), (chain / "submission").write_text("x\n")
segment = lambda n: rig.Job(f"--local-nodes 1 --spares 1 --interval off --once --exclude {lab.GATES} --archive {chain}/segment-{n}", f"-n 1 {MODEL} {n}", cwd)
reach = lambda n: (lab.allow(n), job.until((lab.GATES / f"at.{n}").exists) or rig.void(job.said()[-300:]))
look = "until [ -s year2.done ]; do sleep 0.1; done; cat year2.done"
confirm = lambda: subprocess.Popen([rig.CUTLINE, "confirm", "--", "sh", "-c", look], cwd=cwd, stdout=subprocess.PIPE, text=True)
lab.allow(0)
job = segment(1)
reach(10), time.sleep(1)
asking = lab.IS_CONTROL or confirm()
time.sleep(2), lab.allow(20)
job.wait(60) == 0 or rig.void(job.said()[-300:])
job = segment(2)
reach(20), job.ask("snapshot"), time.sleep(1)
asking = confirm() if lab.IS_CONTROL else asking
time.sleep(1), reach(21), time.sleep(5)
was_early = asking.poll() is not None
os.kill(job.rank(0)["pid"], signal.SIGKILL), job.nth("restore_finished"), lab.allow(99)
job.wait(60) == 0 or rig.void(job.said()[-300:])
answer, final = asking.communicate(timeout=60)[0], (cwd / "year2.done").read_text()
asking.returncode == 0 or rig.void(f"confirm returned {asking.returncode}")
if answer != final:
    rig.broken(f"confirm gave {answer} with 0 (before any snapshot: {was_early}); a restore then undid that, and the file has {final}")
rig.held("what was confirmed is final")
