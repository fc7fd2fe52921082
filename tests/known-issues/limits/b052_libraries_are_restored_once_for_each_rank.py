#!/usr/bin/env python3
"""B52; P1: a restore fits where the run did.

Four ranks run one program of 40 MB, under `ulimit -f`. They share it while they run. After a restore each has a copy of its own, which no check has counted.
"""
import resource, sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

MODEL = r"""
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
__asm__(".text\n.fill 40 << 20, 1, 0x90");
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    puts("ready"), fflush(stdout);
    while (access(argv[1], F_OK)) usleep(10000);
    MPI_Finalize();
}
"""
cues = fresh()
limit = lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 30, 1 << 30))
job = Job(f"--interval off --exclude {cues}", f"-n 4 {build(MODEL)} {cues}/go", preexec_fn=limit)
own_mb = lambda: sum(int(line.split()[1]) for rank in range(4) for line in open(f"/proc/{job.rank(rank)['pid']}/status") if "RssAnon" in line) >> 10
job.until(lambda: job.out.read_text().count("ready") == 4) or void("the job did not start")
job.ask("snapshot")
before = own_mb()
os.kill(job.rank(0)["pid"], signal.SIGKILL)
job.nth("restore_finished")
after = own_mb()
(broken if after > before + 100 else held)(f"the ranks had {before} MB of their own, and have {after} MB after the restore")
