#!/usr/bin/env python3
"""B52; P1: a restore fits where the run did.

Four ranks map one table of 40 MB, which is excluded, and which somebody then deletes. They share it while they run. After a restore each has a copy of its own, which no check has counted.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

MODEL = r"""
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    int table = open(argv[2], O_RDONLY);
    mmap(0, 40 << 20, PROT_READ, MAP_PRIVATE | MAP_POPULATE, table, 0), close(table);
    puts("ready"), fflush(stdout);
    while (access(argv[1], F_OK)) usleep(10000);
    MPI_Finalize();
}
"""
cues = fresh()
(cues / "table").write_bytes(os.urandom(40 << 20))
job = Job(f"--interval off --exclude {cues}", f"-n 4 {build(MODEL)} {cues}/go {cues}/table")
own_mb = lambda: sum(int(line.split()[1]) for rank in range(4) for line in open(f"/proc/{job.rank(rank)['pid']}/smaps_rollup") if line.startswith(("Pss_Anon", "Pss_Shmem"))) >> 10
job.until(lambda: job.out.read_text().count("ready") == 4) or void("the job did not start")
job.ask("snapshot")
before = own_mb()
(cues / "table").unlink()
os.kill(job.rank(0)["pid"], signal.SIGKILL)
job.nth("restore_finished")
after = own_mb()
(broken if after > before + 150 else held)(f"the ranks had {before} MB of their own, and have {after} MB after the restore")
