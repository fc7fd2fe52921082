#!/usr/bin/env python3
"""B93; P22: whatever holds up the job is named.

Both ranks wait for a message that nobody sends. The report comes with a commit, and under `--interval off` there is none.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

MODEL = r"""
#include <mpi.h>
#include <stdio.h>
int main(int argc, char **argv) {
    int word;
    MPI_Init(&argc, &argv);
    puts("ready"), fflush(stdout);
    MPI_Recv(&word, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}
"""
job = Job("--interval off --stall-timeout 1s", f"-n 2 {build(MODEL)}")
job.until(lambda: job.out.read_text().count("ready") == 2) or void("the job did not start")
held("the stall is reported") if job.until(lambda: job.events("job_stalled"), 8) else broken("no stall is reported after 8 s")
