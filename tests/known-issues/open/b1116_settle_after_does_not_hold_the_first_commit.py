#!/usr/bin/env python3
"""Q79: under --settle-after 1h, `files --settled` must not list a file that is a few seconds old.
Control: the file is written after the first commit."""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Job, broken, build, fresh, held, void

flags = fresh()
program = build("""#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
    MPI_Init(0, 0);
    while (access(argv[1], F_OK)) usleep(10000);
    FILE *file = fopen("history.1", "w");
    fputs("january", file), fclose(file);
    for (;;) usleep(100000);
}""")
job = Job(
    f"--local-nodes 1 --spares 1 --interval off --ports 21100-21999 --exclude {flags} --archive {fresh() / 'archive'} --settle-after 1h",
    f"-n 1 {program} {flags}/go",
)


def archive():
    number = json.loads(job.ask("snapshot", "--json").stdout)["snapshot"]
    job.until(lambda: number in [e["snapshot"] for e in job.events("snapshot_archived")]) or void("not archived")


job.nth("rank_started")
"control" in sys.argv and archive()
(flags / "go").touch(), job.until((job.cwd / "history.1").exists), time.sleep(0.5)
archive(), archive()
broken("a file that is seconds old is called settled") if "history.1" in job.ask("files", "--settled").stdout else held(
    "the file is not listed"
)
