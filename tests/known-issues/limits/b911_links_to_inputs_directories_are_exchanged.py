#!/usr/bin/env python3
"""B911; P13: redone work reads what the lost work has read, or the job stops.

The model renames `first/input` and then `second/input` to `current`, and reads each. After a loss the rollback has put both back, and a script
exchanges `first` and `second`, which are symbolic links to directories. The redone work reads the inputs in the other order, and the job ends with 0.

`control`: the script leaves them alone.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

command = model("""
    stage(1);
    for (int n = 0; n < 2; n++) {
        char value;
        rename(n ? "second/input" : "first/input", "current");
        int file = open("current", O_RDONLY);
        read(file, &value, 1);
        close(file);
        append("result", value - '0');
    }
    stage(2);""")
cwd = fresh()
for name, value in ("first", "1"), ("second", "2"):
    (cwd / f"month{value}").mkdir()
    (cwd / name).symlink_to(f"month{value}")
    (cwd / name / "input").write_text(value)
job = Job(f"--local-nodes 2 --interval off --exclude {CUES}", command, cwd)
reach(job, 1)
snapshot(job)
go(1)
reach(job, 2)
hold(1)
os.kill(job.rank(0)["pid"], signal.SIGKILL)
job.nth("restore_finished")
for old, new in [] if CONTROL else [("first", "aside"), ("second", "first"), ("aside", "second")]:
    (cwd / old).rename(cwd / new)
[code] = finish(job)

if code != 0:
    (held if "current" in job.said() else void)(f"exit {code}: {job.said()[-300:]}")
found = (cwd / "result").read_text().split()
held("the inputs were read as before") if found == ["1", "2"] else broken(f"exit 0; the inputs were read as {found} instead of 1, 2")
