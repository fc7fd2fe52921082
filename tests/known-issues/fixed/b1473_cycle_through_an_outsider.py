#!/usr/bin/env python3
"""B1473: a rank and a script lock two records in opposite orders, and one of them gets EDEADLK.

`control`: the script lets go of its record, and waits for none.
"""

import fcntl
import os
import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Job, broken, held
from stages import CONTROL, CUES, finish, go, model, reach

command = model("""
    int file = open("records", O_RDWR | O_CREAT, 0644), *__errno_location(void);
    fcntl(file, F_SETLKW, &(struct flock){F_WRLCK, SEEK_SET, 0, 1});
    stage(1);
    printf("%d\\n", fcntl(file, F_SETLKW, &(struct flock){F_WRLCK, SEEK_SET, 1, 1}) ? *__errno_location() : 0);
    close(file), stage(2);
""")
job = Job(f"--interval off --exclude {CUES}", command)
reach(job, 1)
records = os.open(job.cwd / "records", os.O_RDWR)
CONTROL or fcntl.lockf(records, fcntl.LOCK_EX, 1, 1)
CONTROL or threading.Thread(target=fcntl.lockf, args=(records, fcntl.LOCK_EX, 1, 0), daemon=True).start()
go(1)
job.until((CUES / "at2").exists) or broken("the rank and the script wait for each other")
outcome = finish(job), job.out.read_text()
(held if outcome == ([0], "0\n" if CONTROL else "35\n") else broken)(f"exit code and errno: {outcome}")
