#!/usr/bin/env python3
"""B314: ranks that share a deleted directory still do after a restore.

Rank 0 holds it open, and it is the working directory of rank 1, which has more memory and so is loaded later. The journal is on another file system.
After a restore rank 1 changes the directory's mode, and rank 0 sees the old one. Needs root, for a tmpfs.

`control`: the journal is on the same file system.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

program = build(FRAME.replace("if (rank == 0) model(); else stage(9);", "model();") + r"""
#include <sys/stat.h>
static void model(void) {
    int rank, held;
    struct stat found;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    mkdir("old", 0755);
    static char *volatile memory;
    if (rank == 0) held = open("old", O_RDONLY); else chdir("old"), memory = memset(malloc(64 << 20), 1, 64 << 20);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) rmdir("old"), stage(1);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) chmod(".", 0700);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) fstat(held, &found), printf("%o", found.st_mode & 0777);
}""", flags="-w")
job = Job(f"--interval off --exclude {CUES}", f"-n 2 {program}", fresh() if CONTROL else mount("-t tmpfs none"))
reach(job, 1)
snapshot(job)
os.kill(job.rank(0)["pid"], signal.SIGKILL)
job.nth("restore_finished")
finish(job) == [0] or void(job.said()[-300:])

mode = job.out.read_text().strip()
held("they share it") if mode == "700" else broken(f"exit 0; rank 0 sees the mode {mode} instead of 700")
