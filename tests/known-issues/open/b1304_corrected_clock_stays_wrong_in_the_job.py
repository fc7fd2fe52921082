#!/usr/bin/env python3
"""Q4, Q54, Q79; protocol.md: "The time of day does not matter".

Three machines start the job while their clocks are two hours off, and NTP corrects all of them a few seconds later.

    (default)   They were ahead. `status` and `metrics` must say how much work a failure would lose.
    settle      They were behind, and the job has --settle-after 1h. Two machines are rebooted in turn, and the coordinator's is drained and
                switched off. A file that is a minute old must not be settled.

The wrong clock is a preloaded clock_gettime, for cutline's own programs. With `control`, the clocks are right from the start.
"""

import os
import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from cluster import CONTROL, WORDS, Cluster, sh, soon
from rig import SCRATCH, broken, build, fresh, held, void

SETTLE = "settle" in WORDS
(SCRATCH / "skew.c").write_text(r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time), saved = errno;
    if (!result && clock == CLOCK_REALTIME && !strncmp(program_invocation_short_name, "cutline", 7) && !access("/run/wrong", F_OK)) time->tv_sec += OFF;
    return errno = saved, result;
}""")
sh(f"cd {SCRATCH}; cc -DOFF={-7200 if SETTLE else 7200} -shared -fPIC -o skew.so skew.c")
os.environ["LD_PRELOAD"] = f"{SCRATCH}/skew.so"
MODEL = build(
    r"""
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int c, char **v) {
    int rank;
    char name[99];
    MPI_Init(&c, &v), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int day = 0; day < 600; day++) {
        if (!rank) { sprintf(name, "day.%03d", day); FILE *file = fopen(name, "w"); fputs(name, file), fclose(file); }
        MPI_Barrier(MPI_COMM_WORLD), sleep(1);
    }
    MPI_Finalize();
}""",
    flags="-w",
)

CONTROL or Path("/run/wrong").touch()
c = Cluster(2, 1, "--interval 1h" + f" --archive {fresh()}/archive --settle-after 1h" * SETTLE, command=f"-n 2 {MODEL}")
c.need("rank_started")
Path("/run/wrong").unlink(missing_ok=True)
c.settle()
saved, first = time.time(), c.coordinator()
ask = lambda *words: c.machines[c.alive()[0]].ask(*words).stdout
count = lambda kind: len(c.events(kind))

if not SETTLE:
    time.sleep(30)
    print(ask("status"))
    said = float(re.search(r"^cutline_unsaved_seconds\S* (\S+)", ask("metrics"), re.MULTILINE)[1])
    (held if abs(said - (time.time() - saved)) < 10 else broken)(
        f"{time.time() - saved:.0f} s after the last commit, with every clock right, cutline_unsaved_seconds is {said}"
    )

for number in {0, 1, 2} - {first}:
    ups = count("node_up")
    c.kill(number), time.sleep(8), c.mend(number), c.start(number)
    soon(lambda ups=ups: count("node_up") > ups and len(c.voters()) == 3, 60) or void("a machine did not come back")
    time.sleep(6)
count("coordinator_elected") == 1 or void("the coordinator has changed too early")
if first in c.hosts():
    c.machines[first].ask("drain", c.name(first)).returncode and void("no drain")
c.machines[first].ask("snapshot"), time.sleep(5)
before, restores = ask("files", "--settled").split(), count("restore_started")
c.kill(first)
soon(lambda: count("coordinator_elected") > 1, 60) or void("no successor")
time.sleep(8)
for _ in range(2):
    ask("snapshot"), time.sleep(4)
count("restore_started") == restores or void("there was a restore")
after = ask("files", "--settled").split()
print(ask("snapshots"))
(broken if len(after) > len(before) else held)(
    f"{time.time() - saved:.0f} s into a job with --settle-after 1h, the settled files went from {len(before)} to {len(after)} with the new coordinator"
)
