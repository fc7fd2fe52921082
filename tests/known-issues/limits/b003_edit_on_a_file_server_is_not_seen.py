#!/usr/bin/env python3
"""B3; P12: the model does not write into a file that a script has edited while it was being made again.

The model writes two records and closes the file, and its node is lost. The restored model has made the first record again, and has the
file open, when a script overwrites it in place with a converted version. The model adds the second record to that, and ends with 0.
bindfs stands in for the file server.

`closed`: the model has closed the file, and the converted version is just as long. `control`: it has closed it, and that is longer.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

IS_OPEN = not ("closed" in sys.argv[1:] or CONTROL)
command = model(r"""
    stage(1);
    int file = open("hist.nc", O_WRONLY | O_CREAT, 0644);
    write(file, "day 1\n", 6);
    %s
    stage(2);
    %s
    pwrite(file, "day 2\n", 6, 6);
    close(file);
    stage(3);
""" % (("", "") if IS_OPEN else ("close(file);", 'file = open("hist.nc", O_WRONLY);')))
cwd = fresh()
shutil.which("bindfs") and subprocess.call(["bindfs", fresh(), cwd]) == 0 or void("this needs bindfs")
atexit.register(subprocess.call, ["umount", "-l", cwd])
job = Job(f"--local-nodes 2 --spares 2 --interval off --exclude {CUES} --archive {fresh()} --shared {cwd}", command, cwd)
history = cwd / "hist.nc"
reach(job, 1)
snapshot(job)
go(1, 2)
reach(job, 3)
hold(2)
job.destroy(job.rank(0)["node"])
job.nth("restore_finished")
reach(job, 2)
history.read_text() == "day 1\n" or void("the file is not being made again")
history.write_text("DAY 1\n" if "closed" in sys.argv[1:] else "DAY ONE, DAY TWO\n")
[code] = finish(job)

if code != 0:
    (held if "hist.nc" in job.said() else void)(f"exit {code}: {job.said()[-300:]}")
found = history.read_text()
held("the model's file is whole") if found == "day 1\nday 2\n" else broken(f"exit 0, and the file has {found!r}")
