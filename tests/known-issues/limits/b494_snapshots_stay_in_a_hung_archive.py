#!/usr/bin/env python3
"""B494; P19: no snapshot is left after exit code 0.

The archive's file system hangs while the job ends, and answers again once the command has returned.
The job's snapshot is still there. Needs root, for a loop device.

`control`: the archive does not hang.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

image, disk = fresh() / "image", fresh()
image.touch()
os.truncate(image, 256 << 20)
if subprocess.call(["mkfs.ext4", "-q", image]) or subprocess.call(["mount", "-o", "loop", image, disk]):
    void("no disk can be mounted")
thaw = lambda: subprocess.call(["fsfreeze", "--unfreeze", disk], stderr=subprocess.DEVNULL)
atexit.register(subprocess.call, ["umount", "-l", disk])
atexit.register(thaw)

job = Job(f"--interval off --rank-timeout 5s --archive {disk}/archive --exclude {CUES}", model("stage(1);"))
reach(job, 1)
snapshot(job)
job.until(lambda: job.events("snapshot_archived")) or void(f"nothing was archived: {job.said()[-300:]}")
CONTROL or subprocess.run(["fsfreeze", "--freeze", disk], check=True)
finish(job) == [0] or void(f"the job has failed: {job.said()[-300:]}")
thaw()

broken("exit 0, and the archive keeps the snapshot") if any(disk.rglob("*.piece")) else held("the archive keeps no snapshot")
