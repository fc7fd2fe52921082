#!/usr/bin/env python3
"""B710; P14: a job resumes after a power cut.

The model has an old log open, and has not written to it. After a snapshot another program empties the log, and the power is cut. Nothing
durable says that the job had left the log alone, so the resume stops with 65.

`control`: the job is only killed.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

import ctypes
CLONE_NEWNS = 0x20000
shell = lambda script: subprocess.run(["sh", "-ec", script], check=True)
ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0 or void("this needs root, for a mount namespace")
disks, mount = fresh(), fresh()
shell(f"mount --make-rprivate /; truncate -s 32M {disks}/first; mkfs.ext4 -q {disks}/first; mount {disks}/first {mount}; mkdir {mount}/run")
atexit.register(subprocess.call, ["umount", "-l", mount])
command = model('int log = open("log", O_WRONLY | O_APPEND); stage(1); write(log, "new\\n", 4);')
log = mount / "run" / "log"
log.write_text("long ago\n")
options = f"--local-nodes 2 --interval off --exclude {CUES} --archive {fresh()} --shared {log.parent}"
job = Job(options, command, log.parent)
reach(job, 1)
snapshot(job)
log.write_text("")
job.stop()
if not CONTROL:
    shell(f"sync -f {mount}; cp {disks}/first {disks}/second; umount -l {mount}; mount {disks}/second {mount}")
job = Job(options, command, log.parent, job.home)
[code] = finish(job)

if code == 0 and log.read_text() == "new\n":
    held("the run went on")
(broken if code == 0 or str(log) in job.said() else void)(f"exit {code}: {job.said().strip().splitlines()[-1]}")
