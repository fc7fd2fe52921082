#!/usr/bin/env python3
"""`--from N` refuses, for a signal that came after N (or with `input`, for a changed input), but has already given up all newer commits.

With `control` the refusal is for a damaged N, which gives nothing up.
"""
import json
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import *

CONTROL, flags = "control" in sys.argv, fresh()
MODEL = build(r"""
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static volatile int asked;
static void ask(int number) { asked++; }
int main(int argc, char **argv) {
    int rank;
    FILE *input = fopen("input", "r");
    if (input) fgetc(input), fclose(input);
    signal(SIGUSR2, ask), MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int done = 0; !done; usleep(50000))
        done = !rank && !access(argv[1], F_OK), MPI_Bcast(&done, 1, MPI_INT, 0, MPI_COMM_WORLD), MPI_Barrier(MPI_COMM_WORLD);
    if (!rank) printf("steered %d\n", asked);
    MPI_Finalize();
}
""")
archive, cwd = fresh() / "archive", fresh()
(cwd / "input").write_text("1")
options, command = f"--interval off --archive {archive} --archive-keep last=9 --exclude {flags}", f"-n 2 {MODEL} {flags}/end"
job = Job(options, command, cwd)
job.nth("rank_started", 2), time.sleep(3), job.ask("snapshot"), job.nth("snapshot_archived")
if not sys.argv[1:]:
    job.process.send_signal(signal.SIGUSR2), job.nth("snapshot_committed", 2)
job.ask("snapshot")
newest = json.loads(job.ask("suspend", "--json").stdout)["snapshot"]
job.wait() == 75 or void("no suspension")
if CONTROL:
    [path.unlink() for top in (archive, job.dir) for path in list(top.rglob("1-0.piece"))]
if "input" in sys.argv:
    (cwd / "input").write_text("22")
job = Job(f"{options} --from 1 --wait 10s", command, cwd, job.home)
code = job.wait(60)
code in (2, 65) or void(f"--from was not refused: {code} {job.said()[-300:]}")
print("--from 1:", code, job.said().splitlines()[-2:])
if "input" in sys.argv:
    (cwd / "input").write_text("1")
job = Job(options, command, cwd, job.home)
restored = job.nth("restore_finished")["snapshot"]
(flags / "end").touch()
print("without --from:", job.wait(), job.out.read_text().strip())
(held if restored == newest else broken)(f"suspended at {newest}; after the refusal with {code}, the job resumes from {restored}")
