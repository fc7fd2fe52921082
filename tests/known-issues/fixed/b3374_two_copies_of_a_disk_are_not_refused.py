#!/usr/bin/env python3
"""B3374. Two copies of one disk image are mounted, and the job removes an old file on one and appends to its twin on the other. The manual says that this is refused.

It is not. After a loss the twin is not rolled back, and the job ends with 0 and a doubled line. `control` gives the copy a new UUID.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from ground import *

ask(f"cd {TOP}; mkdir a b; truncate -s 300M image; mkfs.ext4 -Fq image; mount image a; mkdir a/run; echo 0 >a/run/log; umount a; cp image copy;"
    f"{'e2fsck -fp copy; tune2fs -U random copy;' * CONTROL} mount image a && mount copy b").code and void("no disks")
os.chdir(TOP / "a/run")
put(TOP / "model", GATE + f"gate 1; rm log; echo 1 >>{TOP}/b/run/log; gate 2")
job = Run(f"cutline run --interval off --dir {TOP}/dir --exclude {CUES} -n 1 {TOP}/model")
reach(1), ask(f"cutline snapshot --dir {TOP}/dir"), release(1)
until(lambda: (CUES / "at.2").exists() or job.process.poll() is not None)
if job.process.poll() is None:
    job.lose(), job.nth("restore_started"), release(2)
job.wait()
logs = read("log"), read(TOP / "b/run/log")
if "tune2fs" in job.err or (job.code, logs) == (0, ("", "0\n1\n")):
    held(f"exit code {job.code}, with {logs}")
broken(f"no refusal, and exit code {job.code} with {logs}")
