#!/usr/bin/env python3
"""B29: a --dir that a power cut empties is refused.

It lies on a loop device whose file is on a tmpfs, and the job is let in. Needs root.

`control`: it lies on the tmpfs itself.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

memory = mount("-t tmpfs none")
subprocess.run(["mkfs.ext4", "-q", memory / "disk", "256M"], check=True, capture_output=True)
job = Job(f"--interval off --exclude {CUES}", model("stage(1);"), home=memory if CONTROL else mount(f"-o loop {memory}/disk"))
job.until((CUES / "at1").exists)

if job.process.poll() == 2 and "--allow-memory-store" in job.said():
    held("it is refused")
snapshot(job)
broken("a snapshot has been committed to memory")
