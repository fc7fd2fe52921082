#!/usr/bin/env python3
"""B7; P12: files end as in a plain run. On a local disk, of two writes to one range either one wins whole.

Four ranks write 8 MiB each to the start of one file, at once and with no lock, and rank 0 looks at the result. They do that until it is a
mixture, or 100 times. Nothing fails, and no snapshot is taken. cutline makes each call in pieces of 2 MiB, and so the ranks' bytes are mixed.

`control`: they write 1 MiB each.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

CONTROL = "control" in sys.argv[1:]
program = build(r"""
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int rank, is_mixed = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int fd = open("field", O_RDWR | O_CREAT, 0644);
    char *mine = memset(malloc(BYTES), 1 + rank, BYTES), *found = malloc(BYTES);
    for (int round = 0; round < 100 && !is_mixed; round++) {
        if (pwrite(fd, mine, BYTES, 0) != BYTES) exit(9);
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0) is_mixed = pread(fd, found, BYTES, 0) != BYTES || memcmp(found, found + 1, BYTES - 1);
        MPI_Bcast(&is_mixed, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    if (rank == 0) puts(is_mixed ? "mixed" : "whole");
    return MPI_Finalize();
}""", flags=f"-DBYTES={(1 if CONTROL else 8) << 20}")

Plain(f"-n 4 {program}").stdout == b"whole\n" or void("this file system mixes them in a plain run too")
job = Job("--local-nodes 2 --interval off", f"-n 4 {program}")
(code := job.wait(60)) == 0 or void(f"exit {code}: {job.said()[-300:]}")
if job.out.read_text() == "whole\n":
    held("one write has won whole, each time")
broken("exit 0; the file held bytes of several ranks, which it never did in the plain run")
