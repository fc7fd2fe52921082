#!/usr/bin/env python3
"""B101; P20: a rollback destroys nothing that somebody else has written.

The model holds hist.dat open, and writes its records at fixed offsets. After a snapshot it adds one, a colleague corrects that record in
place, and the model adds the next. A node is lost. The job has written at those offsets, and has written last, so nothing shows the
correction. It is gone, no copy is kept, and the job ends with 0.

`control`: the colleague writes further on, where the model has not.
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
    int fd = open("hist.dat", O_CREAT | O_RDWR, 0644);
    for (int n = 1; n <= 3; n++) { dprintf(fd, "record %d\n", n); stage(n); }
}""", flags="-w")
job = start()
reach(1)
snapshot()
go(1)
reach(2)
with (job.cwd / "hist.dat").open("r+b") as file:
    file.seek(100 if CONTROL else 9)
    file.write(b"MENDED")
go(2)
reach(3)
lose()
stopped(finish(), "hist.dat")

places = [*job.cwd.iterdir(), *job.dir.glob("nodes/*/set-aside/**/*")]
kept = [it.name for it in places if it.is_file() and b"MENDED" in it.read_bytes()]
held(f"the correction is in {kept}") if kept else broken("exit 0; the colleague's correction is gone")
