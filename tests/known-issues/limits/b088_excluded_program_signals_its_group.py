#!/usr/bin/env python3
"""B88: a signal to a rank's process group spares the node.

The model ignores SIGTERM, and runs a static program under --exclude that sends it to its group. Under `mpirun` the job ends with 0. Here the node
gets the signal, and the job is suspended.

`control`: the program is not static.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

tool, source = fresh() / "tool", "#include <signal.h>\nint main(void) { signal(SIGTERM, SIG_IGN); return kill(0, SIGTERM); }"
subprocess.run(["gcc", "-xc", "-", "-o", tool, *([] if CONTROL else ["-static"])], input=source, text=True, check=True)
command = model(f'signal(15, (void *)1); stage(1); system("{tool}"); stage(2);')
job = Job(f"--interval off --exclude {CUES} --exclude {tool}", command, start_new_session=True)
reach(job, 1)
go(1)
code = job.wait(10)

code is None and finish(job) == [0] and held("the job has ended with 0")
(broken if code == 75 else void)(f"exit {code}: {job.said()[-300:]}")
