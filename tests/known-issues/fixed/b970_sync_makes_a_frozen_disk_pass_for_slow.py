#!/usr/bin/env python3
"""B970; P22: a disk that hangs counts as failed.

The file system under a node's snapshots is frozen, and another program calls `sync` on it every second. That sends the device an empty
flush, which Linux counts as a completed write. So the disk passes for a slow one, and the job waits ten timeouts before it takes the spare.

`control`: nobody calls `sync`.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

TIMEOUT_S = 10
image, home = fresh() / "image", fresh()
subprocess.run(f"truncate -s 1G {image} && mkfs.ext4 -q {image}", shell=True, check=True)
disk, store = mount(f"-o loop {image}"), home / "job/nodes/n1"
for directory in home / "job", store.parent, store:
    directory.mkdir(0o700)
(home / "job/lock").touch(0o600)
subprocess.run(["mount", "--bind", disk, store], check=True)
atexit.register(subprocess.call, ["umount", "-l", store])
job = Job(f"--local-nodes 2 --spares 1 --interval 2s --rank-timeout {TIMEOUT_S}s --exclude {CUES}", model("stage(1);"), home=home)
reach(job, 1)
job.next("snapshot_committed")
job.rank(1)["node"] == "n1" or void("n1 has no ranks")
atexit.register(subprocess.call, ["fsfreeze", "-u", disk])
subprocess.run(["fsfreeze", "-f", disk], check=True)
for _ in range(6 * TIMEOUT_S):
    if job.until(lambda: job.rank(1)["node"] != "n1", 1):
        held("the spare has taken over")
    CONTROL or subprocess.run(["sync", "-f", disk], check=True)
"does not answer" in job.said() or void(f"the disk was not missed: {job.said()[-300:]}")
broken("rank 1 is still on the frozen disk's node after six timeouts")
