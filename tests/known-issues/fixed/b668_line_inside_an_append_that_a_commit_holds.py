#!/usr/bin/env python3
"""B668: a run goes on after a full disk.

That cuts the model's line short, and a snapshot is asked for. When there is room again, another program's line comes before the rest.
If that snapshot has committed, every restore finds the line there. Needs root, for a tmpfs.

`control`: the other line comes after the job's end.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

command = model(r"""
    char line[6000];
    memset(line, 'a', 5999), line[5999] = '\n';
    int log = open("log", O_WRONLY | O_APPEND);
    stage(1);
    write(log, line, sizeof line);
""")
# The journal, in the working directory, keeps its room. Otherwise the rank would wait before it had written anything.
cwd, disk = fresh(), mount("-t tmpfs -o size=1m none")
log, hog = disk / "log", disk / "hog"
(cwd / "log").symlink_to(log)
log.write_text("start\n")
job = Job(f"--interval off --exclude {CUES}", command, cwd)
reach(job, 1)
snapshot(job)
with suppress(OSError):
    hog.write_bytes(bytes(1 << 20))
go(1)
job.until(lambda: "waits for room" in job.said()) or void(f"the rank does not wait: {job.said()[-300:]}")
log.stat().st_size > len("start\n") or void("the rank waits before its line, and not inside it")
request = subprocess.Popen([CUTLINE, "snapshot", "--dir", job.dir], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
atexit.register(request.kill)
job.until(lambda: job.events("snapshot_committed", "snapshot_aborted")[1:]) or void("the snapshot does not end")
os.kill(rank := job.rank(0)["pid"], signal.SIGSTOP)
job.until(lambda: "State:\tT" in Path(f"/proc/{rank}/status").read_text())
hog.unlink()
other = lambda: subprocess.run(f"echo other >>{log}", shell=True, check=True)
CONTROL or other()
os.kill(rank, signal.SIGCONT)
# The run stops only after sixteen restores, which take most of a minute.
if not CONTROL and job.until(lambda: len(job.events("restore_started")) > 3, 30) and "could not finish an append" in job.said():
    broken("one restore after another fails for that line")
[code] = finish(job)
CONTROL and other()

code == 0 or void(f"exit {code}: {job.said()[-300:]}")
lengths = sorted(map(len, log.read_text().split()))
held("the lines are whole") if lengths == [5, 5, 5999] else broken(f"exit 0; the log has lines of {lengths} bytes")
