#!/usr/bin/env python3
"""P13, Q39: the same bits with failures as without; the table has MADV_DONTNEED as saved and restored.

A model gives the pages of a constant table back to the kernel when it is done with them for a while. They come back from the
program's file at the next use. After a restore a small part of a program or library has no file behind it, and they come back as zeros.

`control` kills no rank.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Job, Plain, broken, build, fresh, held, void

MODEL = r"""
#include <mpi.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
enum { ENTRIES = 8192 };
static const double table[ENTRIES] __attribute__((aligned(4096))) = {[0 ... ENTRIES - 1] = 2};
int main(int argc, char **argv) {
    double sum = 0;
    MPI_Init(&argc, &argv);
    puts("halfway");
    while (access(argv[1], F_OK)) usleep(10000);
    if (madvise((void *)table, sizeof table, MADV_DONTNEED)) return 1;
    for (int i = 0; i < ENTRIES; i++) sum += ((const volatile double *)table)[i];
    printf("sum %g\n", sum);
    MPI_Finalize();
}
"""

program, cues = build(MODEL), fresh()
plain = Plain(f"-n 1 {program} {cues}").stdout.decode().split()
job = Job(f"--interval off --exclude {cues}", f"-n 1 {program} {cues}/go")
job.until(lambda: "halfway" in job.out.read_text()) or void("it did not get halfway")
job.ask("snapshot")
job.nth("snapshot_committed")
if "control" not in sys.argv:
    restores = len(job.events("restore_finished"))
    os.kill(job.rank(0)["pid"], signal.SIGKILL)
    job.nth("restore_finished", restores + 1)
(cues / "go").touch()
code, result = job.wait(30), job.out.read_text().split()
if code in (2, 65):
    held(f"stopped with {code}")
(held if (code, result) == (0, plain) else broken)(f"exit code {code} and {result[1:]}, where mpirun gives {plain[1:]}")
