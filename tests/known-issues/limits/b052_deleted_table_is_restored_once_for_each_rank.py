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


def copies():
    """The different files that lie behind the ranks' mappings of that size. Memory with no file is each rank's own."""
    lines = [(rank, line.split()) for rank in range(4) for line in open(f"/proc/{job.rank(rank)['pid']}/maps")]
    size = lambda start, end: int(end, 16) - int(start, 16)
    return len({int(words[4]) or -rank for rank, words in lines if size(*words[0].split("-")) == 40 << 20 and words[1] == "r--p"})


job.until(lambda: job.out.read_text().count("ready") == 4) or void("the job did not start")
job.ask("snapshot")
before = copies()
(cues / "table").unlink()
os.kill(job.rank(0)["pid"], signal.SIGKILL)
job.nth("restore_finished")
after = copies()
(broken if after > before else held)(f"the table was in memory {before} times, and is {after} times after the restore")
