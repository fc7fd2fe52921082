#!/usr/bin/env python3
"""B98; P19: a command with other inputs does not resume the old job unasked.

The model reads a file of 4 TiB (a sparse one, here), and is suspended before that has been hashed. The file is overwritten in place, and
given its old time and a hard link, which passes for the reason of its new time of change. The job goes on with the old number, and ends with 0.

`control`: it gets no link. The command is refused.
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


def suspend():
    job.ask("suspend")
    job.wait(60) == 75 or void(f"no suspension: {job.said()[-300:]}")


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
    char value = '0';
    int fd = open("input", O_RDONLY);
    pread(fd, &value, 1, 20000);
    close(fd);
    stage(1);
    printf("%c\n", value);
}""", flags="-w")
cwd = fresh()


def put(value):
    with open(os.open(cwd / "input", os.O_CREAT | os.O_WRONLY), "wb") as file:
        file.truncate(4 << 40)
        file.seek(20000)
        file.write(value)
    os.utime(cwd / "input", (1e9, 1e9))


put(b"1")
job = start(cwd=cwd)
reach(1)
suspend()
put(b"2")
CONTROL or os.link(cwd / "input", cwd / "backup")
job = start("", job.cwd, job.home)
stopped(finish(), "/input")

found = job.out.read_text().strip()
held("the new input was used") if found == "2" else broken(f"exit 0; the result is {found}, from the old input, instead of 2")
