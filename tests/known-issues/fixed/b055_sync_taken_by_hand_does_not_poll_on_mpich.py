#!/usr/bin/env python3
"""B55: a program that takes MPI's functions from the library by `dlsym`, as Julia does, runs as under `mpirun`, also on MPICH.

Rank 0 waits for a flag in its own window, with an `MPI_Win_sync` that it has taken by hand. That one does not poll, so the
other rank's `MPI_Put` is never served.

`control`: it calls the exported function.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import MPICH_CC, Job, broken, fresh, held, void
from scene import CONTROL, shell

MODEL = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int rank, *flag, seen = 0, one = 1;
    MPI_Win window;
    Dl_info library;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &rank);
    dladdr(dlsym(RTLD_DEFAULT, "PMPI_Get_version"), &library);
    int (*refresh)(MPI_Win) = argc > 1 ? MPI_Win_sync : dlsym(dlopen(library.dli_fname, RTLD_LAZY), "MPI_Win_sync");
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Win_allocate(sizeof(int), 1, MPI_INFO_NULL, MPI_COMM_WORLD, &flag, &window);
    *flag = 0;
    MPI_Win_lock_all(0, window);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) sleep(1), MPI_Put(&one, 1, MPI_INT, 0, 0, 1, MPI_INT, window), MPI_Win_flush(0, window);
    for (time_t end = time(0) + 10; rank == 0 && !seen && time(0) < end;) refresh(window), seen = *flag;
    if (rank == 0) puts(seen ? "seen" : "not seen");
    MPI_Win_unlock_all(window);
    MPI_Win_free(&window);
    MPI_Finalize();
}
"""
program = fresh() / "model"
program.with_suffix(".c").write_text(MODEL)
shell(f"{MPICH_CC} -w -O1 -o {program} {program}.c -ldl")
job = Job("--local-nodes 2 --interval off", f"-n 2 {program} {'exported' * CONTROL}")
job.wait(45) == 0 or void(job.said()[-300:])
held("the flag has come") if job.out.read_text() == "seen\n" else broken(
    "the flag has not come in 8 s"
)
