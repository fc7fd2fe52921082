#!/usr/bin/env python3
"""B2010 (P10, P12, P19): a job that a --fresh elsewhere has given up does not resume among the new run's files and end with 0.

Run A is suspended. Its output is removed, and the same command runs to its end with --fresh and other directories. Then A's command comes again.

Both are on a cluster. `late`: the --fresh is only that of a spare that joins A. `twin`: A runs on beside the other, and commits. A must then resume.
"""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import rig
from cluster import sh, soon  # It gives this script a network of its own.
from rig import SCRATCH, Job, broken, build, fresh, held, void
from scene import form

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
kind, cues, cwd, NEW = form("cluster", "late", "twin"), fresh(), fresh(), rig.CUTLINE
command, log = f"--interval off --exclude {cues} -n 2 {build(MODEL)} {cues}/go", cwd / "log"
sh(f"{NEW} key {SCRATCH}/key")


def start(homes, more="", which=(0, 1, 2)):
    names = [f"127.0.0.{n if homes is first else n + 3}:22000" for n in (1, 2, 3)]
    options = f"--nodes 2 --spares 1 --join {','.join(names)} --key {SCRATCH}/key --shared {cwd} --archive {homes[0]}/archive --allow-memory-store {more}"
    return [Job(f"{options} --listen {names[n]}", command, cwd, homes[n]) for n in which]


def halfway(jobs, nodes=3):
    is_there = lambda: log.exists() and log.read_text() == "123" and sum(len(it.events("node_up")) for it in jobs) >= nodes
    soon(is_there, 60) or void(f"no start: {jobs[0].said()}")
    return jobs


first, second = ([fresh() for _ in range(3)] for _ in range(2))
if kind == "late":
    jobs = halfway(start(first, "--fresh", (0, 1)), 2)
    jobs = halfway(jobs + start(first, "--fresh", (2,)))
else:
    jobs = halfway(start(first))
if kind == "twin":
    twins = start(second, "--fresh")
    soon(lambda: log.read_text() == "123123" and sum(len(it.events("node_up")) for it in twins) >= 3, 60) or void("no twin")
    twins[0].ask("suspend")
    all(it.wait(60) == 75 for it in twins) or void("the twin was not suspended")
jobs[0].ask("suspend")
all(it.wait(60) == 75 for it in jobs) or void("no suspension")
if kind == "cluster":
    log.unlink()
    jobs = halfway(start(second, "--fresh"))
    (cues / "go").touch()
    (all(it.wait(60) == 0 for it in jobs) and log.read_text() == "123456") or void("the fresh run has failed")
(cues / "go").touch()
wanted = {"cluster": (65, "123456"), "late": (0, "123456"), "twin": (0, "123123456")}[kind]
# A refusal must not use up the mark.
for _ in range(2 if kind == "cluster" else 1):
    codes = [it.wait(90) for it in start(first, "--wait 30s")]
    (wanted[0] in codes and log.read_text() == wanted[1]) or broken(f"exit {codes} with {log.read_text()}, and not {wanted}")
held(f"exit {codes} with {log.read_text()}")
