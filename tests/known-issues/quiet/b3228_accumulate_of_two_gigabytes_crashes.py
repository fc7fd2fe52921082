#!/usr/bin/env python3
"""Open MPI 4. One MPI_Accumulate of 280 million longs (2.24 GB) is right under `mpirun`. It needs 7 GB of memory.

cutline makes the MPI use osc/pt2pt, whose target aborts at 2 GiB or more. The job ends with 134 after three tries (Q41, P11).
The control makes the same update in two calls.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import resource

from sizes import *

MODEL = build(r"""
int main(int c, char **v) {
    begin();
    long count = 280000000, each = count / atoi(v[1]), *field = malloc(8 * count);
    MPI_Win window;
    for (long i = 0; i < count; i++) field[i] = rank ? 1 : i;
    MPI_Win_create(field, 8 * count, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &window), MPI_Win_fence(0, window);
    for (long at = 0; !rank && at < count; at += each) MPI_Accumulate(field + at, each, MPI_LONG, 1, at, each, MPI_LONG, MPI_SUM, window);
    MPI_Win_fence(0, window), MPI_Win_free(&window);
    for (long i = 0; rank && i < count; i++) MUST(field[i] == i + 1);
    say("right"), MPI_Finalize();
}""")
COMMAND = f"-n 2 {MODEL} {2 if CONTROL else 1}"
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
"right" in plain(COMMAND) or void("the plain run is wrong")
job = Job("--interval off --local-nodes 2 --spares 1", COMMAND)
code, crashes = job.wait(150), job.said().count("died of signal")
if crashes:
    broken(f"{crashes} crashes and exit code {code}, where the plain run is right: {job.last_words()}")
if code == 2 and "accumulate" in job.said().lower():
    held(f"the call was refused: {job.last_words()}")
held("the result is right") if code == 0 and "right" in job.printed() else void(f"exit code {code}: {job.last_words()}")
