#!/usr/bin/env python3
"""B2833; P8, P12: a healthy job commits, and never writes into a script's file.

Redone work makes `out` again, links it as `latest`, and holds it open under that name. A snapshot must commit. A script then
replaces `latest`, and after a second loss the job must go on writing to `out`.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from stages import *

work = fresh()
command = model(r"""
    stage(1);
    append("out", 1), link("out", "latest");
    int file = open("latest", O_WRONLY | O_APPEND);
    write(file, "2\n", 2);
    stage(2);
    write(file, "3\n", 2);
    stage(3);
    close(file);""")
job = Job(f"--interval off --exclude {CUES}", command, work)


def lose_rank():
    count = len(job.events("restore_finished"))
    os.kill(job.rank(0)["pid"], signal.SIGKILL)
    job.until(lambda: job.events("restore_finished")[count:]) or broken(f"no restore: {job.said()[-300:]}")


reach(job, 1), snapshot(job), go(1, 2), reach(job, 3), hold(2), lose_rank(), reach(job, 2)
asking = subprocess.Popen([CUTLINE, "snapshot", "--dir", job.dir], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
atexit.register(asking.kill)
ended = job.until(lambda: job.events("snapshot_committed", "snapshot_aborted")[1:]) or void("no snapshot has ended")
"reason" in ended[0] and broken(f"the snapshot was given up: {ended[0]['reason']}")
(work / "new").write_text("the script's\n"), (work / "new").rename(work / "latest")
lose_rank()
found = finish(job), (work / "out").read_text(), (work / "latest").read_text()
(held if found == ([0], "1\n2\n3\n", "the script's\n") else broken)(f"the exit code, `out` and `latest` are {found}")
