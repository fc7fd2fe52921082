#!/usr/bin/env python3
"""MPICH. Rank 1 posts 30,000 receives and computes for two seconds, while rank 0 starts as many MPI_Issend. Then both wait for all.

Rank 1 acknowledges each message with an inject. Once 128 are queued cutline refuses the next, MPICH polls from within its handler,
meets the next message, and so on until the stack of 8 MB is used up. The job ends with 139, with no fault (Q41, P11).
The control uses MPI_Isend.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import resource

from sizes import *

MODEL = build(r"""
int main(int c, char **v) {
    begin();
    long count = 30000, *words = malloc(8 * count);
    MPI_Request *requests = malloc(count * sizeof *requests);
    for (long i = 0; rank && i < count; i++) MPI_Irecv(words + i, 1, MPI_LONG, 0, 0, MPI_COMM_WORLD, requests + i);
    MPI_Barrier(MPI_COMM_WORLD);
    for (long i = 0; !rank && i < count; i++) words[i] = i, (atoi(v[1]) ? MPI_Issend : MPI_Isend)(words + i, 1, MPI_LONG, 1, 0, MPI_COMM_WORLD, requests + i);
    if (rank) sleep(2);
    MPI_Waitall(count, requests, MPI_STATUSES_IGNORE);
    for (long i = 0; i < count; i++) MUST(words[i] == i);
    say("right"), MPI_Finalize();
}""", os.environ.get("MPICC", "mpicc.mpich"))
COMMAND = f"-n 2 {MODEL} {int(not CONTROL)}"


def usual_limits():
    resource.setrlimit(resource.RLIMIT_STACK, (8 << 20, 8 << 20)), resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


"right" in plain(COMMAND, launcher=[os.environ.get("MPIEXEC", "mpirun.mpich")], preexec_fn=usual_limits) or void("the plain run is wrong")
job = Job("--local-nodes 2 --spares 1", COMMAND, preexec_fn=usual_limits)
code, crashes = job.wait(120), job.said().count("died of signal 11")
if crashes:
    broken(f"{crashes} segmentation faults and exit code {code}, where the plain run is right: {job.last_words()}")
held("the result is right, with no crash") if code == 0 and "right" in job.printed() else void(f"exit code {code}: {job.last_words()}")
