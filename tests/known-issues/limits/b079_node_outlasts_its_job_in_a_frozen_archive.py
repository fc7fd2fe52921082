#!/usr/bin/env python3
"""B79; P22: an archive that hangs does not keep the command from ending.

The archive's file system is frozen, so that a write to it waits and cannot be killed. The job ends, and its machine's command stays.
"""
import random, sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

cues, disk, image, key = fresh(), fresh(), SCRATCH / "image", SCRATCH / "job.key"
with image.open("wb") as file:
    file.truncate(256 << 20)
subprocess.call(f"mkfs.ext4 -q {image} && mount -o loop {image} {disk}", shell=True) and void("no disk can be mounted")
atexit.register(subprocess.call, ["umount", "-l", disk])
subprocess.run([CUTLINE, "key", key], check=True, capture_output=True)
host = f"127.{random.randint(20, 250)}.{random.randint(1, 250)}.1:7000"
options = f"--nodes 1 --spares 0 --replicas 1 --join {host} --listen {host} --key {key} --archive {disk}/archive --exclude {cues}"
job = Job(f"{options} --interval 1s --rank-timeout 2s", f"-n 1 sh -c 'until [ -e {cues}/go ]; do :; done'")
job.nth("snapshot_archived")
# Last, so that it comes before the job is stopped.
atexit.register(subprocess.call, ["fsfreeze", "--unfreeze", disk])
subprocess.call(["fsfreeze", "--freeze", disk]) and void("the disk cannot be frozen")
job.next("snapshot_committed", 2)
(cues / "go").touch()
job.nth("job_finished")
broken("the command has not returned 25 s after the job's end") if job.wait(25) is None else held("the command has returned")
