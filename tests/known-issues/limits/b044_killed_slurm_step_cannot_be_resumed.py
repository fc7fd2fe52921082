#!/usr/bin/env python3
"""B44; P4, P18: the same command resumes from the newest commit.

`srun cutline run` on two nodes, with a --dir on each node's disk and no archive, commits a snapshot and is killed. The next step runs the
same command on the same nodes, whose disks still hold the commit. It does not find that, and stops with 65. Slurm is imitated by its variables.

`control`: the step is suspended instead of killed.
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


def finish():
    go(*range(10))
    code = job.wait(60)
    return void(f"the job does not end: {job.said()[-300:]}") if code is None else code


program = build(FRAME + r"""
static void model(void) {
    for (int n = 1; n <= 3; n++) { append("out.txt", n); stage(n); }
}""", flags="-w")
NET, homes, cwd = f"127.{os.getpid() % 200 + 20}.{os.getpid() // 200 % 250}", [fresh(), fresh()], fresh()


def step(number):
    slurm = dict(os.environ, SLURM_STEP_NODELIST=f"{NET}.[1-2]", SLURM_JOB_ID=str(os.getpid()), SLURM_STEP_ID=str(number))
    options = f"--interval 1s --exclude {CUES} --shared {cwd}"
    return [Job(options, f"-n 2 {program}", cwd, homes[n], env=dict(slurm, SLURMD_NODENAME=f"{NET}.{n + 1}")) for n in (0, 1)]


first = step(0)
job = first[0]
reach(1)
job.until(lambda: any(it.events("snapshot_committed") for it in first)) or void(f"no commit: {job.said()[-300:]}")
if CONTROL:
    job.process.send_signal(signal.SIGUSR1)
    [it.wait(60) for it in first] == [75, 75] or void("the first step was not suspended")
for it in first:
    it.stop()

job = step(1)[0]
code, found = finish(), (cwd / "out.txt").read_text().split()
if code == 0 and found == ["1", "2", "3"]:
    held("the next step has resumed the job")
broken(f"the next step has ended with {code}, and the output is {found}: {job.said().strip().splitlines()[-1][:200]}")
