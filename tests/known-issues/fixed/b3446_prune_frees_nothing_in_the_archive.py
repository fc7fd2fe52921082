#!/usr/bin/env python3
"""`prune` says that only the newest snapshot is kept, and removes nothing from the archive.

`control`: one more snapshot is archived after the prune, which is what removes the old ones."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import lab
import rig

MODEL = lab.python("""
for step in range(1, 6): state = os.urandom(10 << 20); gate(step)
""")
archive = rig.fresh()
lab.allow(0)
job = rig.Job(f"--local-nodes 1 --spares 1 --interval off --exclude {lab.GATES} --archive {archive} --archive-keep last=5", f"-n 1 {MODEL}")
for n in (1, 2, 3, 4):
    lab.allow(n), job.until((lab.GATES / f"at.{n}").exists), job.ask("snapshot"), job.nth("snapshot_archived", n)
megabytes = lambda: sum(it.stat().st_size for it in rig.matching(archive, "block-*/*/*")) >> 20
before, answer = megabytes(), job.ask("prune")
answer.returncode == 0 or rig.void(answer.stderr)
lab.IS_CONTROL and (job.ask("snapshot"), job.nth("snapshot_archived", 5))
time.sleep(20)
left = sorted(it.name for it in rig.matching(archive, "block-*/*/[123]-*.piece"))
if left:
    rig.broken(f"20 s after {answer.stdout.strip()!r}, the archive still has {left}, and {megabytes()} of its {before} MB")
rig.held("the older snapshots have gone")
