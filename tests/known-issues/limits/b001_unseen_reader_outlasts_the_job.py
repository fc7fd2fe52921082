#!/usr/bin/env python3
"""B1; P19, P20: a script copies a file that is being made again, and removes it after the job has ended.

It reads with O_NOATIME, so that the file's time of access shows nothing. So it is for every script on a file server, or with `noatime`.

`control`: it reads in the ordinary way, and the job leaves a spare copy.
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
    append("hist.nc", 1);
    stage(2);
    append("hist.nc", 2);
    stage(3);
}""", flags="-w")
job = start()
history = job.cwd / "hist.nc"
reach(1)
snapshot()
go(1, 2)
reach(3)
hold(2)
lose()
reach(2)
with open(os.open(history, os.O_RDONLY | (0 if CONTROL else os.O_NOATIME))) as reader:
    copy = reader.read()
stopped(finish(), "hist.nc")
history.unlink()

if "1\n2\n" in [copy] + [it.read_text() for it in job.cwd.glob("hist.nc*")]:
    held("the file is whole somewhere")
broken(f"exit 0; of the records 1 and 2 the script has {copy.split()}, and the file is whole nowhere")
