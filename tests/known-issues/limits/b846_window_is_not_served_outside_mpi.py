#!/usr/bin/env python3
"""B846: another rank's `MPI_Put` reaches a rank that waits for it outside MPI, as under `mpirun` on one machine.

Rank 0 naps until a flag in its own window is set, and makes no MPI call meanwhile. Windows are served only when their rank polls.

`control`: it calls `MPI_Win_sync` between naps.
"""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

program = build(r"""
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
    volatile int *flag;
    int rank, one = 1;
    MPI_Win window;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Win_allocate(sizeof(int), 1, MPI_INFO_NULL, MPI_COMM_WORLD, &flag, &window);
    *flag = 0;
    MPI_Win_lock_all(0, window);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) sleep(1), MPI_Put(&one, 1, MPI_INT, 0, 0, 1, MPI_INT, window), MPI_Win_flush(0, window);
    for (int naps = 0; rank == 0 && !*flag && naps < 800; naps++) usleep(10000), argc > 1 && MPI_Win_sync(window);
    if (rank == 0) puts(*flag ? "seen" : "not seen");
    MPI_Win_unlock_all(window);
    MPI_Win_free(&window);
    MPI_Finalize();
}""", flags="-w")
command = f"-n 2 {program} {' '.join(sys.argv[1:])}"
Plain(command).stdout == b"seen\n" or void("the plain run does not see it either")
job = Job("--local-nodes 2 --interval 1s", command)
job.wait(60) == 0 or void(job.said()[-300:])
held("the flag has come") if job.out.read_text() == "seen\n" else broken(f"the flag has not come in 7 s; cutline said {job.said()!r}")
