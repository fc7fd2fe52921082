#!/usr/bin/env python3
"""B23; P19: a job is resumed only in the directory where it ran.

Two machines have their own disks, and work in `member1/node0` and `member1/node1`. The job is suspended into its archive. A later allocation, on other disks,
whose --dirs are empty, gives the same command in `member2/node0` and `member2/node1`. The paths of the first have no common end, so nothing
is compared. It resumes member 1 there, and ends with 0.

`control`: the machines still have their --dirs, and the command is refused.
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


def new_key():
    key = fresh() / "key"
    subprocess.run([CUTLINE, "key", key], check=True, capture_output=True)
    return key


KEY, MACHINES = new_key(), []
NET, PORT = f"127.{os.getpid() % 200 + 20}.{os.getpid() // 200 % 250}", 17000 + os.getpid() % 2000


def machine(number, options, cwd, home=None, seeds=(1, 2), key=KEY, **popen):
    """One machine of a cluster, on a loopback address of its own."""
    join, name = ",".join(f"{NET}.{it}:{PORT}" for it in seeds), f"{NET}.{number}:{PORT}"
    line = f"--join {join} --listen {name} --key {key} --interval off --exclude {CUES} {options}"
    MACHINES.append(Job(line, program, cwd, home, **popen))
    MACHINES[-1].name = name
    return MACHINES[-1]


program = "-n 2 " + str(build(FRAME + r"""
static void model(void) {
    char *directory = get_current_dir_name();
    int member = strstr(directory, "/member")[7] - '0';
    stage(1);
    append("result", member);
}""", flags="-w"))
archive, disks = fresh(), [fresh(), fresh()]


def run(member, homes=(None, None)):
    for n in 0, 1:
        (disks[n] / member / f"node{n}").mkdir(parents=True)
    return [machine(n + 1, f"--nodes 2 --archive {archive}", disks[n] / member / f"node{n}", homes[n]) for n in (0, 1)]


first = run("member1")
job = first[0]
reach(1)
suspend()
first[1].wait(60) == 75 or void("the second machine has not stopped")
for disk in disks:
    shutil.rmtree(disk / "member1")
second = run("member2", [it.home for it in first]) if CONTROL else run("member2")
job = second[0]
stopped(finish(), "member1")

found = [it.read_text().strip() for disk in disks for it in disk.glob("member2/*/result")]
held("member 2 has run") if found == ["2"] else broken(f"exit 0; the result in the directory of member 2 is {found}, that of member 1")
