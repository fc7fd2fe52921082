#!/usr/bin/env python3
"""B28; P5, and exit code 65: "Nothing has been deleted."

A job keeps two commits. A directory that it finished between them has been archived and removed, which matters only to the older one. The
user asks for `--from OLDER`, and the rollback stops with 65. But the newest commit has been given up by then.

`control`: the command with --from is left out.
"""
import shutil, sys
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
#include <sys/stat.h>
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


def suspend():
    job.ask("suspend")
    job.wait(60) == 75 or void(f"no suspension: {job.said()[-300:]}")


def finish():
    go(*range(10))
    code = job.wait(60)
    return void(f"the job does not end: {job.said()[-300:]}") if code is None else code


program = build(FRAME + r"""
static void model(void) {
    mkdir("month", 0755);
    append("month/first", 1);
    for (int n = 1; n <= 3; n++) { append("out.txt", n); if (n < 3) append("month/second", n); stage(n); }
}""", flags="-w")


job = start("--keep 2")
reach(1)
older = snapshot()
go(1)
reach(2)
suspend()
shutil.rmtree(job.cwd / "month")

if not CONTROL:
    job = start(f"--keep 2 --from {older}", job.cwd, job.home)
    (code := finish()) in (2, 65) or void(f"--from ended with {code}")
job = start("--keep 2", job.cwd, job.home)
code, found = finish(), (job.cwd / "out.txt").read_text().split()
if code == 0 and found == ["1", "2", "3"]:
    held("the plain command has resumed from the newest commit")
broken(f"the plain command now ends with {code}, and the output is {found}: {job.said().strip().splitlines()[-1][:200]}")
