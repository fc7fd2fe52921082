#!/usr/bin/env python3
"""B3136; Q103, Q175: a machine needs twice the memory that its ranks use.

A model allocates a field of 64 MB and, next to it, an array for the largest grid, of which it uses the first page of each row.
It fills the field first. There is no snapshot and no failure. The figure is the rank's resident memory at its end.

`control`: the model does not have the dense field.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import sys

from rig import Job, Path, Plain, broken, build, fresh, held, os, void

os.environ["HOME"] = str(fresh())
"[madvise]" in Path("/sys/kernel/mm/transparent_hugepage/enabled").read_text() or void("huge pages are not given on request here")
program = build(r"""
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char **argv) {
    long row = 512 << 10, rows = 4096, pages;
    MPI_Init(&argc, &argv);
    char *volatile field = malloc(FIELD + 1), *volatile grid = malloc(rows * row);
    memset(field, 1, FIELD);
    sleep(2); /* It reads its input. */
    for (long i = 0; i < rows; i++) memset(grid + i * row + 64, 2, 2048);
    fscanf(fopen("/proc/self/statm", "r"), "%*d %ld", &pages);
    printf("%ld\n", pages / 256);
    return MPI_Finalize();
}""", flags=f"-w -O0 -DFIELD={0 if 'control' in sys.argv else 64 << 20}")
plain = int(Plain(f"-n 1 {program}").stdout)
job = Job("--interval off", f"-n 1 {program}")
job.wait(120) == 0 or void(f"the job failed: {job.said()[-300:]}")
used = int(job.out.read_text())
(held if used <= 2 * plain + 50 else broken)(f"the rank uses {used} MB, and {plain} MB under mpirun")
