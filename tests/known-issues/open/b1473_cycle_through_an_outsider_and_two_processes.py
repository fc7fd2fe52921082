#!/usr/bin/env python3
"""B1473: a rank waits for its child's record, the child for a script's, and the script for the rank's. One gets EDEADLK.

`control`: the script has no record.
"""

import fcntl
import os
import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Job, broken, held, void
from stages import CONTROL, CUES, go, model, reach

command = model("""
    int file = open("records", O_RDWR | O_CREAT, 0644), own = !fork();
    fcntl(file, F_SETLKW, &(struct flock){F_WRLCK, SEEK_SET, own, 1});
    stage(1 + own);
    fcntl(file, F_SETLKW, &(struct flock){F_WRLCK, SEEK_SET, own + 1, 1});
    close(file);
    if (own) _exit(0);
    stage(3);
""")
job = Job(f"--interval off --exclude {CUES}", command)
reach(job, 1), reach(job, 2)
records = os.open(job.cwd / "records", os.O_RDWR)
CONTROL or fcntl.lockf(records, fcntl.LOCK_EX, 1, 2)
threading.Thread(target=fcntl.lockf, args=(records, fcntl.LOCK_EX, 1, 0), daemon=True).start()
job.until(lambda: f"-> POSIX  ADVISORY  WRITE {os.getpid()} " in Path("/proc/locks").read_text()) or void("no wait")
go(1, 2)
job.until((CUES / "at3").exists, 20) and held("the rank has gone on")
(broken if job.process.poll() is None else void)(f"all three wait for each other: {job.said()[-200:]!r}")
