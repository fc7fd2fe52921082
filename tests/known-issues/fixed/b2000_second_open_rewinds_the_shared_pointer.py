#!/usr/bin/env python3
"""B2000; P11, P12, P19: exit code 0 means the files of a plain run.

All ranks write records with MPI_File_write_ordered. Midway rank 0 opens the file alone, on MPI_COMM_SELF, to read its
header. Under cutline Open MPI keeps both handles' shared pointers in one file, so that rewinds the first, and the later
records overwrite the earlier ones. No fault is needed.

`control` reads the header through the first handle.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Job, Plain, broken, build, held, void

MODEL = r"""
#include <mpi.h>
int main(int argc, char **argv) {
    int rank;
    MPI_File all, own;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_File_open(MPI_COMM_WORLD, "history", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &all);
    for (long step = 0, header; step < 10; step++) {
        MPI_File_write_ordered(all, &step, 1, MPI_LONG, MPI_STATUS_IGNORE);
        if (step != 5) continue;
        MPI_File_sync(all), MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0 && argc > 1) MPI_File_read_at(all, 0, &header, 1, MPI_LONG, MPI_STATUS_IGNORE);
        if (rank == 0 && argc == 1) {
            MPI_File_open(MPI_COMM_SELF, "history", MPI_MODE_RDONLY, MPI_INFO_NULL, &own);
            MPI_File_read_at(own, 0, &header, 1, MPI_LONG, MPI_STATUS_IGNORE);
            MPI_File_close(&own);
        }
        MPI_Barrier(MPI_COMM_WORLD);
    }
    MPI_File_close(&all);
    MPI_Finalize();
}
"""

command = f"-n 4 {build(MODEL)} {'control' * ('control' in sys.argv)}"
plain = (Plain(command).cwd / "history").read_bytes()
len(plain) == 320 or void(f"the plain run writes {len(plain)} bytes")
job = Job("--interval off", command)
code = job.wait(60)
if code == 2:
    held("refused with 2")
ours = (job.cwd / "history").read_bytes()
(held if (code, ours) == (0, plain) else broken)(f"exit code {code} and {len(ours)} bytes, where mpirun writes {len(plain)}")
