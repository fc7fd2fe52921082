#!/usr/bin/env python3
"""B93; P22: whatever holds up the job is named.

Both ranks wait for a message that nobody sends, and do so by calling MPI_Test. That looks like a program that asks between slices of work.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

MODEL = r"""
#include <mpi.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int word, is_done = 0;
    MPI_Request request;
    MPI_Init(&argc, &argv);
    MPI_Irecv(&word, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &request);
    while (!is_done) MPI_Test(&request, &is_done, MPI_STATUS_IGNORE), usleep(1000);
}
"""
job = Job("--interval 1s --stall-timeout 1s", f"-n 2 {build(MODEL)}")
job.nth("snapshot_committed", 6)
held("the stall is reported") if job.events("job_stalled") else broken("no stall is reported after 6 commits")
