#!/usr/bin/env python3
"""B902: the job's own change to a file does not stop a restore.

The model has a file of 20 MiB on a tmpfs mapped, and makes the mapping writable only to store to it. That moves none of the file's times, and the
second snapshot must still not keep the hash from the first. The model stores once more, and is killed. Needs root, for a tmpfs.

`control`: the file is small.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

program = build(FRAME + r"""
#include <sys/mman.h>
static void model(void) {
    int fd = open("table", O_RDWR);
    volatile char *table = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    close(fd);
    for (int step = 1; step <= 3; step++) {
        mprotect(table, 4096, PROT_READ | PROT_WRITE);
        table[0] = table[0] + 1;
        mprotect(table, 4096, PROT_READ);
        stage(step);
    }
}""", flags="-w")
table = mount("-t tmpfs none") / "table"
table.write_bytes(bytes(4096 if CONTROL else 20 << 20))
job = Job(f"--interval off --local none --exclude {CUES}", f"-n 2 {program}", table.parent)
for step in (1, 2):
    reach(job, step)
    snapshot(job)
    go(step)
reach(job, 3)
os.kill(job.rank(0)["pid"], signal.SIGKILL)
job.until(lambda: job.events("restore_finished"))
[code] = finish(job)

if code == 65 and "has been edited since" in job.said():
    broken("exit 65, for an edit that nobody has made")
code == 0 or void(f"exit {code}: {job.said()[-300:]}")
held("it went on") if table.read_bytes()[0] == 3 else broken("exit 0 with a wrong table")
