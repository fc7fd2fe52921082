#!/usr/bin/env python3
"""B2011 (Q90, P19): a cluster does not start anew among the files of a job that 4b149fb3 has suspended on one machine."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import rig
from cluster import sh, soon  # It gives this script a network of its own.
from rig import SCRATCH, Job, broken, build, fresh, held, void

MODEL = r"""
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int c, char **v) {
    int rank;
    MPI_Init(&c, &v), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 1; step <= 6; step++) {
        if (!rank) { FILE *log = fopen("log", "a"); fprintf(log, "%d", step), fclose(log); }
        while (step == 3 && access(v[1], F_OK)) usleep(20000);
    }
    MPI_Finalize();
}
"""
cues, cwd, NEW = fresh(), fresh(), rig.CUTLINE
command, log = f"--interval off --exclude {cues} -n 2 {build(MODEL)} {cues}/go", cwd / "log"
sh(f"{NEW} key {SCRATCH}/key")


def start(homes, more=""):
    if len(homes) == 1:
        return [Job(more, command, cwd, homes[0])]
    names = [f"127.0.0.{n}:22000" for n in (1, 2, 3)]
    options = f"--nodes 2 --spares 1 --join {','.join(names)} --key {SCRATCH}/key --shared {cwd} --archive {homes[0]}/archive --allow-memory-store {more}"
    return [Job(f"{options} --listen {name}", command, cwd, home) for name, home in zip(names, homes)]


def halfway(jobs):
    is_there = lambda: log.exists() and log.read_text() == "123" and sum(len(it.events("node_up")) for it in jobs) >= 3
    soon(is_there, 60) or void(f"no start: {jobs[0].said()}")
    return jobs


released = Path(NEW).resolve().parents[1] / "lib/cutline/4b149fb3/cutline"
released.exists() or void("the install lacks 4b149fb3")
rig.CUTLINE = str(released)
[job] = halfway(start([fresh()]))
job.ask("suspend")
job.wait(60) == 75 or void("no suspension")
rig.CUTLINE = NEW
(cues / "go").touch()
codes = [it.wait(60) for it in start([fresh() for _ in range(3)])]
(broken if 0 in codes and log.read_text() != "123456" else held)(f"exit {codes} with {log.read_text()}, where mpirun gives 123456")
