#!/usr/bin/env python3
"""B93; P22: whatever holds up the job is named.

Both ranks wait for a message that nobody sends, each in two threads.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

MODEL = r"""
#include <mpi.h>
#include <pthread.h>
static void *receive(void *unused) {
    int word, is_there = 0;
    MPI_Iprobe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &is_there, MPI_STATUS_IGNORE);
    MPI_Recv(&word, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return unused;
}
int main(int argc, char **argv) {
    int level;
    pthread_t other;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
    pthread_create(&other, 0, receive, 0), receive(0);
}
"""
job = Job("--interval 1s --stall-timeout 1s", f"-n 2 {build(MODEL)}")
job.nth("snapshot_committed", 6)
held("the stall is reported") if job.events("job_stalled") else broken("no stall is reported after 6 commits")
