#!/usr/bin/env python3
"""A job must resume on other cores. docs/job-scripts.md admits this failure, and no list of bugs has it.

An OpenMP model with `OMP_PROC_BIND=true` is saved before its first parallel region, and resumed in an allocation that has other cores of the machine.
The OpenMP runtime pins its new thread by the old numbers, outside the allocation. Under a batch system's cpuset that call fails, and the runtime ends the program.
No cpuset is made here, so the reproducer only looks where the threads run.

`control`: the cores are the same.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Job, broken, build, fresh, held, void
from scene import CONTROL

cores, cues = sorted(os.sched_getaffinity(0)), fresh()
len(cores) >= 4 or void("this needs four cores")
model = build(
    r"""
#define _GNU_SOURCE
#include <mpi.h>
#include <sched.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    puts("ready"), fflush(stdout);
    while (access(argv[1], F_OK)) usleep(20000);
#pragma omp parallel
    printf("%d\n", sched_getcpu());
    MPI_Finalize();
}
""",
    flags="-fopenmp",
)
os.environ.update(OMP_NUM_THREADS="2", OMP_PROC_BIND="true")
start = lambda allowed, *places: Job(
    f"--local-nodes 2 --interval off --exclude {cues} --bind-to none",
    f"-n 1 {model} {cues}/go",
    *places,
    preexec_fn=lambda: os.sched_setaffinity(0, allowed),
)
job = start(cores[:2])
job.until(lambda: "ready" in job.out.read_text()) or void(job.said()[-300:])
job.ask("suspend")
job.wait(60) == 75 or void(f"no suspension: {job.said()[-300:]}")
(cues / "go").touch()
allowed = cores[:2] if CONTROL else cores[2:4]
job = start(allowed, job.cwd, job.home)
(code := job.wait(60)) == 0 or broken(f"exit {code}: {' '.join(job.said().split())[-260:]}")
used = sorted(int(it) for it in job.out.read_text().split() if it.isdigit())
(held if len(used) == 2 and set(used) <= set(allowed) else broken)(
    f"the allocation has the cores {allowed}, and the threads run on {used}"
)
