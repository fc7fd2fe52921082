#!/usr/bin/env python3
"""B901: nothing in a file is doubled.

The model keeps a log open, and seeks to its end for each line. After a snapshot another program empties the log. The model writes more than
the log had, and is killed. The rollback leaves the start of that in the log, and the redone work writes it again.

`control`: no rank is killed.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

line = lambda text: f'lseek(log, 0, SEEK_END); write(log, "{text}\\n", {len(text) + 1});'
command = model(f'int log = open("log", O_WRONLY); {line("one")} stage(1); {line("a longer line")} stage(2);')
log = fresh() / "log"
log.write_text("old\n")
job = Job(f"--interval off --exclude {CUES}", command, log.parent)
reach(job, 1)
snapshot(job)
log.write_text("")
go(1)
reach(job, 2)
if not CONTROL:
    os.kill(job.rank(0)["pid"], signal.SIGKILL)
    job.until(lambda: job.events("restore_finished"))
[code] = finish(job)

if code == 0 and log.read_bytes() not in (b"a longer line\n", b"old\none\na longer line\n"):
    broken(f"exit 0, and the log has {log.read_bytes()}; {job.said().count('warning')} warnings")
held(f"exit {code}") if code in (0, 65) else void(f"exit {code}: {job.said()[-300:]}")
