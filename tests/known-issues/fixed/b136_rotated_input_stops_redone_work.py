#!/usr/bin/env python3
"""B136; P14: ranks may come in another order when work is redone.

Rank 1 renames three inputs to `old`, one after another, and rank 0 reads `old` without waiting for that. The lost work has read the first. In the
redone work a commit comes after the second, and rank 0 after the third. The run ends with 65, though nobody else has touched a file.

`control`: no commit comes in between.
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
    if (rank == 0) model(); else {
        stage(3); rename("first", "old"); stage(4); rename("second", "old"); stage(5); rename("third", "old"); stage(9);
    }
    MPI_Finalize();
}
""".replace("CUES", f'"{CUES}"')


def start(options="", cwd=None, home=None, **popen):
    return Job(f"--local-nodes 2 --spares 1 --interval off --exclude {CUES} {options}", f"-n 2 {program}", cwd, home, **popen)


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


program = build(FRAME + r"""
static void model(void) {
    stage(1);
    close(open("old", O_RDONLY));
    stage(2);
}""", flags="-w")
cwd = fresh()
for length, name in enumerate(["first", "second", "third"], 1):
    (cwd / name).write_text("x" * length)
job = start(cwd=cwd)
reach(1)
snapshot()
go(3)
reach(4)
go(1)
reach(2)
(CUES / "go1").unlink()
lose()
go(4)
reach(5)
CONTROL or snapshot()
go(5)
reach(9)
code = finish()

held("the run went on") if code == 0 else (broken if "another file" in job.said() else void)(f"exit {code}: {job.said()[-300:]}")
