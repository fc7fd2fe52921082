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
network = f"127.{random.randint(20, 250)}.{random.randint(1, 250)}"
hosts, work = [f"{network}.{number}:7000" for number in (1, 2)], fresh()
options = f"--nodes 1 --spares 1 --join {','.join(hosts)} --key {key} --archive {disk}/archive --shared {work} --exclude {cues}"
command = f"-n 1 sh -c 'until [ -e {cues}/go ]; do :; done'"
jobs = [Job(f"{options} --listen {host} --interval 1s --rank-timeout 2s", command, cwd=work) for host in hosts]
count = lambda kind: sum(len(it.events(kind)) for it in jobs)
jobs[0].until(lambda: count("snapshot_archived")) or void(f"nothing is archived: {jobs[0].said()[-300:]}")
# Last, so that it comes before the job is stopped.
atexit.register(subprocess.call, ["fsfreeze", "--unfreeze", disk])
subprocess.call(["fsfreeze", "--freeze", disk]) and void("the disk cannot be frozen")
commits = count("snapshot_committed")
jobs[0].until(lambda: count("snapshot_committed") > commits + 1) or void("no commit beside the frozen archive")
(cues / "go").touch()
jobs[0].until(lambda: count("job_finished")) or void("the job does not end")
if any(it.wait(20) is None for it in jobs):
    broken("a command has not returned 20 s after the job's end")
held("the commands have returned")
