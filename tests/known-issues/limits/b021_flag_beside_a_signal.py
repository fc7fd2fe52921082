#!/usr/bin/env python3
"""B21; P13, P19: redone work finds the inputs that the lost work found, or the job stops.

The model only looks whether a flag exists, in a directory away from its working directory in which it also keeps looking for a
signal. After the look a script removes the flag, and then a node is lost. The redone work finds none, and the job ends with 0.

`control`: the flag lies in the working directory.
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


cwd = fresh()
flag = (cwd if CONTROL else fresh()) / "warm"
program = build(FRAME + r"""
static void model(void) {
    for (int n = 0; n < 9; n++) access("FLAG.stop", F_OK);
    stage(1);
    int is_warm = access("FLAG", F_OK) == 0;
    stage(2);
    puts(is_warm ? "warm" : "cold");
}""".replace("FLAG", str(flag)), flags="-w")
flag.touch()
job = start(cwd=cwd)
reach(1)
snapshot()
go(1)
reach(2)
flag.unlink()
lose()
code = finish()

found = job.out.read_text().strip()
code == 0 or (held if "warm" in job.said() else void)(f"exit {code}: {job.said()[-300:]}")
held("the flag was seen again") if found == "warm" else broken(f"exit 0; the start was {found} instead of warm")
