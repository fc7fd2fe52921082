#!/usr/bin/env python3
"""B56; P11: nothing grows for as long as a job runs.

Two ranks make and free a window again and again, under MPI_THREAD_MULTIPLE. Open MPI never gives back the buffer that the second uses for it.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

MODEL = r"""
#include <malloc.h>
#include <mpi.h>
#include <stdio.h>
int main(int argc, char **argv) {
    static char cells[64];
    int level;
    long before = 0;
    MPI_Win window;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
    for (int step = -50; step < 200; step++) {
        if (step == 0) before = mallinfo2().uordblks + mallinfo2().hblkhd;
        MPI_Win_create(cells, sizeof cells, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window), MPI_Win_free(&window);
    }
    printf("%ld\n", ((long)(mallinfo2().uordblks + mallinfo2().hblkhd) - before) / 200);
    MPI_Finalize();
}
"""
job = Job("--interval off", f"-n 2 {build(MODEL)}")
job.wait(60) == 0 or void(f"the job failed: {job.said()[-300:]}")
lost = max(map(int, job.out.read_text().split()))
(broken if lost > 500 else held)(f"{lost} bytes are lost with each window")
