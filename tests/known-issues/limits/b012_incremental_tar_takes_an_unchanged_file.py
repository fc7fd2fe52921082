#!/usr/bin/env python3
"""B12; P11, P12: the job's files end as in a plain run. No machine is lost here.

The model holds data/history open, and calls `tar -g` twice, with no write in between. A snapshot comes between the two. The journal's
hard link moves the file's time of change, so the second tar takes the file again. The job ends with 0, and with another archive than a
plain run's.

`control`: no snapshot is taken.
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


def finish():
    go(*range(10))
    code = job.wait(60)
    return void(f"the job does not end: {job.said()[-300:]}") if code is None else code


program = build(FRAME + r"""
static void model(void) {
    int fd = open("data/history", O_CREAT | O_WRONLY, 0644);
    dprintf(fd, "record\n");
    stage(1);
    if (system("tar -g state -cf full.tar data")) exit(9);
    stage(2);
    close(fd);
    if (system("tar -g state -cf increment.tar data")) exit(9);
}""", flags="-w")
cwd, plain = fresh(), fresh()
for it in cwd, plain:
    (it / "data").mkdir()
job = start(cwd=cwd)
reach(1)
go(1)
reach(2)
CONTROL or snapshot()
finish() == 0 or void(job.said()[-300:])
Plain(f"-n 1 {program}", plain)

found, right = (subprocess.check_output(["tar", "-tf", it / "increment.tar"], text=True).split() for it in (cwd, plain))
right == ["data/"] or void(f"the plain run's increment holds {right}")
held(f"the increment holds {found}") if found == right else broken(f"exit 0; the increment holds {found}, and the plain run's {right}")
