#!/usr/bin/env python3
"""B3423; P14, Q156, Q41: jobs that only read a common input do not stop each other.

Two members of an ensemble, each in its own directory, open one forcing file with MPI_MODE_RDONLY under Open MPI, as PnetCDF and parallel
HDF5 do. Both do so ten times a second, and A loses up to four nodes. A must be restored, and end with 0.

`control`: B reads a copy of its own.
"""
import os
import sys
import time

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from rig import Job, broken, build, fresh, held, void

os.environ["HOME"], cues, data = str(fresh()), fresh(), fresh()
forcing, theirs = data / "forcing", data / ("copy" if "control" in sys.argv else "forcing")
forcing.write_bytes(b"\7" * 4096), theirs.write_bytes(b"\7" * 4096)
program = build(r"""
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
    char byte;
    MPI_File file;
    MPI_Init(&argc, &argv);
    puts("started"), fflush(stdout);
    for (int is_over = 0; !is_over; usleep(100000)) {
        MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
        MPI_File_read_at_all(file, 0, &byte, 1, MPI_CHAR, MPI_STATUS_IGNORE), MPI_File_close(&file);
        is_over = !access(argv[2], F_OK);
        MPI_Allreduce(MPI_IN_PLACE, &is_over, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    printf("result %d\n", byte), fflush(stdout);
    return MPI_Finalize();
}""")
options = f"--local-nodes 2 --spares 4 --interval off --exclude {cues}"
line = options, f"-n 2 {program} {forcing} {cues}/end"
a, b = Job(*line), Job(options, f"-n 2 {program} {theirs} {cues}/end")
a.until(lambda: all(it.out.read_text().count("started") == 2 for it in (a, b))) and a.ask("snapshot").returncode == 0 or void(a.said())
for loss in range(4):
    time.sleep(2), a.destroy(a.rank(0)["node"])
    if not a.until(lambda loss=loss: a.events("restore_finished")[loss:] and a.events("redundancy_restored")[loss:], 30):
        break
print(f"{loss + 1} losses")
(cues / "end").touch()
code = a.wait(60)
code == 0 and a.out.read_text().count("result 7") == 2 and held("exit 0 with the right result")
why = next((it for it in a.said().splitlines() if "another program has" in it), a.said()[-200:]).replace(f"{data}/", "")[:200]
broken(f"exit {code}, and {Job(*line, a.cwd, a.home).wait(60)} from the same command again: {why}")
