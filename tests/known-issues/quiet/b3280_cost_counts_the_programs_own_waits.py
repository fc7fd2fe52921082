#!/usr/bin/env python3
"""B3280 (P): `cost_ms`, which `--interval auto` follows, reports seconds for snapshots that cost next to nothing.

Rank 0 works for 4 s by the clock while seven others wait for it. With `control` it works for 10 ms.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SOURCE = r"""
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int c, char **v) {
    int rank, over = 0, word = 0;
    MPI_Init(&c, &v), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    while (!over) {
        double began = MPI_Wtime();
        while (!rank && MPI_Wtime() - began < atof(v[1])) {}
        if (rank) MPI_Send(&word, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
        for (int i = 1; !rank && i < 8; i++) MPI_Recv(&word, 1, MPI_INT, i, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        over = !rank && !access("stop", F_OK);
        MPI_Bcast(&over, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    MPI_Finalize();
}
"""


def judge(top):
    (top / "own.c").write_text(SOURCE)
    subprocess.run(["mpicc.openmpi", "-O1", "-o", "own", "own.c"], cwd=top, check=True)
    line = "run --dir job --allow-memory-store --events events --local-nodes 2 --interval 5s --exclude stop -n 8 ./own"
    words = [os.environ["CUTLINE"], *line.split(), "0.01" if "control" in sys.argv else "4"]
    job = subprocess.Popen(words, cwd=top, env=dict(os.environ, HOME=str(top)), stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        time.sleep(48)
        (top / "stop").touch()
        job.wait(40)
    finally:
        job.terminate(), job.wait()
    events = list(map(json.loads, (top / "events").read_text().splitlines()))
    began = {e["snapshot"]: e["time"] for e in events if e["event"] == "snapshot_started"}
    seen = [(round(e["cost_ms"]), round(1e3 * (e["time"] - began[e["snapshot"]]))) for e in events if e["event"] == "snapshot_committed"]
    if len(seen) < 6:
        return 2, f"VOID: only {len(seen)} commits"
    if any(cost > 1000 and cost > 2 * length for cost, length in seen):
        return 1, f"BROKEN: cost_ms is over twice the whole snapshot's length; both in ms: {seen}"
    return 0, f"HELD: cost_ms and each snapshot's length, in ms: {seen}"


try:
    with tempfile.TemporaryDirectory() as folder:
        code, verdict = judge(Path(folder))
except (OSError, ValueError, LookupError, subprocess.SubprocessError) as error:
    code, verdict = 2, f"VOID: {error!r}"
print(verdict)
sys.exit(code)
