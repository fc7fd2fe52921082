#!/usr/bin/env python3
"""Two ranks lock two records in opposite orders, and back off on EDEADLK. That error never comes, and the job hangs in silence.

control: both lock in the same order.
"""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lab import IS_CONTROL, Lab, rig

program = rig.build(r"""
#include <fcntl.h>
#include <mpi.h>
#include <unistd.h>
static int file;
static int lock(int type, int record) { return fcntl(file, F_SETLKW, &(struct flock){type, SEEK_SET, record, 1}); }
int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int first = argc > 1 ? 0 : rank;
    file = open("records", O_RDWR | O_CREAT, 0644), MPI_Barrier(MPI_COMM_WORLD);
    while (lock(F_WRLCK, first), sleep(1), lock(F_WRLCK, !first)) lock(F_UNLCK, first), sleep(1);
    close(file), MPI_Finalize();
}""")
options = "--interval 5s --rank-timeout 10s --stall-timeout 10s"
Lab(f"-n 2 {program}" + " ordered" * IS_CONTROL, lambda *_: None, options).judge()
