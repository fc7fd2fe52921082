#!/usr/bin/env python3
"""B499; P17: a full disk delays a job, and does not end it.

A job is suspended, and the disk of its `--dir` fills up. The command that should resume it leaves with 69. It should wait for room, which
is made if it is still there after twenty seconds.

`control`: the disk is not filled.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

import ctypes
CLONE_NEWNS = 0x20000
disk = fresh()
ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0 or void("this needs root, for a mount namespace")
subprocess.run(f"mount --make-rprivate / && mount -t tmpfs -o size=200m,mode=755 disk {disk}", shell=True, check=True)
atexit.register(subprocess.call, ["umount", "-l", disk])
command, cwd, home = model("stage(1);"), fresh(), fresh()
start = lambda: Job(f"--local-nodes 2 --interval off --allow-memory-store --exclude {CUES}", command, cwd, home)
(home / "job").mkdir(0o700)
subprocess.run(["mount", "--bind", disk, home / "job"], check=True)
atexit.register(subprocess.call, ["umount", "-l", home / "job"])
job = start()
reach(job, 1)
job.ask("suspend")
job.wait(60) == 75 or void(f"the job was not suspended: {job.said()[-300:]}")
if not CONTROL:
    used = os.statvfs(disk)
    subprocess.run(["mount", "-o", f"remount,nr_inodes={used.f_files - used.f_ffree}", disk], check=True)
job = start()
job.until(lambda: job.events("restore_finished"), 20)
subprocess.run(["mount", "-o", "remount,nr_inodes=100000", disk], check=True)
[code] = finish(job)

held("the run went on") if code == 0 else (broken if "No space left" in job.said() else void)(f"exit {code}: {job.said().splitlines()[-1]}")
