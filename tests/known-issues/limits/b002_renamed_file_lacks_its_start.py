#!/usr/bin/env python3
"""B2; P12, P20: a slow archiver does not spoil a file that the job is making again.

The model begins its history as hist.tmp, renames it to hist.nc, and opens that for each further record. A script has begun to read the
finished file when a node is lost. It ends by removing the name, which is the job's half-made file by then. A renamed file is not watched,
so the model goes on in an empty one, and the job ends with 0. A script that runs again puts that over its whole copy.

`control`: the file is called hist.nc from the start, and is put back.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

CONTROL = "control" in sys.argv[1:]
CUES = fresh()
os.environ["HOME"] = str(fresh())
# Rank 0 runs model(). At stage(N) it waits until it is told to go on.
FRAME = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static void stage(int n) {
    char at[300], go[300];
    sprintf(at, CUES "/at%d", n);
    sprintf(go, CUES "/go%d", n);
    while (access(go, F_OK)) { close(open(at, O_CREAT | O_WRONLY, 0644)); usleep(20000); }
}
static void append(const char *name, int n) {
    FILE *file = fopen(name, "a");
    fprintf(file, "%d\n", n);
    fclose(file);
}
static void model(void);
int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) model(); else stage(9);
    MPI_Finalize();
}
""".replace("CUES", f'"{CUES}"')


def start(options="", cwd=None, home=None, **popen):
    return Job(f"--local-nodes 2 --spares 1 --interval off --exclude {CUES} {options}", f"-n 1 {program}", cwd, home, **popen)


def reach(n):
    (CUES / f"at{n}").unlink(missing_ok=True)
    job.until((CUES / f"at{n}").exists) or void(f"stage {n} was not reached: {job.said()[-300:]}")


def go(*stages):
    for n in stages:
        (CUES / f"go{n}").touch()


def hold(n):
    (CUES / f"go{n}").unlink()


def snapshot():
    answer = job.ask("snapshot", "--json")
    return json.loads(answer.stdout)["snapshot"] if answer.returncode == 0 else void(f"no snapshot: {answer.stderr}")


def lose():
    """Destroys the node of rank 0, and waits until the job has been restored or has stopped."""
    job.destroy(job.rank(0)["node"])
    job.until(lambda: job.events("restore_finished"))


def finish():
    go(*range(10))
    code = job.wait(60)
    return void(f"the job does not end: {job.said()[-300:]}") if code is None else code


def stopped(code, name):
    """A stop that names the file keeps the promise."""
    if code != 0:
        held(f"the job has stopped with {code}, and named {name}") if name in job.said() else void(f"exit {code}: {job.said()[-300:]}")


program = build(FRAME + r"""
static void model(void) {
    stage(1);
    append(RENAMES ? "hist.tmp" : "hist.nc", 1);
    if (RENAMES) rename("hist.tmp", "hist.nc");
    append("hist.nc", 2);
    stage(2);
    append("hist.nc", 3);
    stage(3);
}""", flags=f"-w -DRENAMES={int(not CONTROL)}")
job = start()
history = job.cwd / "hist.nc"
reach(1)
snapshot()
go(1, 2)
reach(3)
reader = history.open()
hold(2)
lose()
reach(2)
copy = reader.read().split()
history.unlink()
stopped(finish(), "hist.nc")

found, whole = history.read_text().split(), ["1", "2", "3"]
if copy == found == whole:
    held("the script's copy and the job's file are whole")
broken(f"exit 0; of the records 1, 2, 3 the script has read {copy}, and the job's file has {found}")
