#!/usr/bin/env python3
"""B833; P14: a job that is fed through one name survives a loss while the next delivery is waiting.

A script puts the next item under one name whenever the model has read and removed the last. The model consumes item 1 after a snapshot, item 2 is delivered,
and a rank is killed. The rollback sets item 2 aside, and the redone work is stopped with 65.

`control`: item 2 has not been delivered yet.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

cwd, delivered = fresh(), []


def deliver():
    if not (cwd / "item").exists():
        delivered.append(len(delivered) + 1)
        (cwd / "draft").write_text(f"{delivered[-1]}\n")
        (cwd / "draft").rename(cwd / "item")


deliver()
job = Job(f"--interval off --exclude {CUES}", model('''for (int i = 1; i <= 2; i++) {
        int n; FILE *file;
        stage(i);
        while (!(file = fopen("item", "r"))) usleep(10000);
        fscanf(file, "%d", &n); fclose(file); unlink("item");
        append("result", n);
    }'''), cwd)
reach(job, 1)
snapshot(job)
go(1)
reach(job, 2)
CONTROL or deliver()
os.kill(job.rank(1)["pid"], signal.SIGKILL)
job.until(lambda: job.events("restore_finished"))
go(*range(10))
job.until(deliver, 30)
[code] = finish(job)

code == 0 or broken(f"exit {code}: {job.said().splitlines()[-1][:200]}")
result = (cwd / "result").read_text().split()
held("each item is read once") if result == ["1", "2"] else broken(f"exit 0; the model has read the items {' '.join(result)}")
