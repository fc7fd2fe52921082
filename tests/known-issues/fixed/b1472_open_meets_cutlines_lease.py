#!/usr/bin/env python3
"""All ranks open a large old file with O_TRUNC and O_NONBLOCK. One fails with EAGAIN, since cutline holds a lease on it for another.

control: without O_NONBLOCK.
"""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lab import IS_CONTROL, Lab, rig

program = rig.build(r"""
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int rank, mine = 0, all, done;
    char name[40];
    MPI_Request barrier;
    MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int i = 0; i < 300; i++) {
        for (MPI_Ibarrier(MPI_COMM_WORLD, &barrier); MPI_Test(&barrier, &done, MPI_STATUS_IGNORE), !done;) usleep(100);
        sprintf(name, "restart.%d", i), usleep(rand() % 500 * rank);
        int file = open(name, O_WRONLY | O_TRUNC | (argc > 1 ? 0 : O_NONBLOCK));
        for (MPI_Ibarrier(MPI_COMM_WORLD, &barrier); MPI_Test(&barrier, &done, MPI_STATUS_IGNORE), !done;) usleep(100);
        mine += pwrite(file, "y", 1, rank) != 1, close(file);
    }
    MPI_Reduce(&mine, &all, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
    if (!rank) fprintf(fopen("trace", "w"), "%d opens failed\n", all);
    MPI_Finalize();
}""")


def prepare(work, _):
    for i in range(300):
        with open(work / f"restart.{i}", "w") as file:
            file.truncate(1 << 20)


Lab(f"-n 3 {program}" + " blocking" * IS_CONTROL, prepare).judge()
