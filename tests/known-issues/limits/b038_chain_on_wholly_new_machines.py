#!/usr/bin/env python3
"""B38; P13, P19: a segment goes on from the last one's restart files, or does not run.

Three machines with their own disks run the first segment. The second runs on three others, with no archive. Nothing there tells of the first, so
the model starts from its initial state, and the job ends with 0.

`control`: the second runs in the first one's directories.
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


def snapshot():
    answer = job.ask("snapshot", "--json")
    return json.loads(answer.stdout)["snapshot"] if answer.returncode == 0 else void(f"no snapshot: {answer.stderr}")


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


program = "-n 3 " + str(build(FRAME + r"""
static void model(void) { append("restart", 1); }""", flags="-w"))
go(9)


def segment(first, disks):
    global job
    MACHINES.clear()
    for number, cwd in enumerate(disks, first):
        job = machine(number, "--nodes 3 --wait 10s", cwd, seeds=(first, first + 1))
    return [it.wait(60) for it in MACHINES]


disks = [fresh() for _ in range(3)]
segment(1, disks) == [0, 0, 0] or void(f"the first segment has failed: {job.said()[-300:]}")
disks = disks if CONTROL else [fresh() for _ in range(3)]
stopped(segment(4, disks)[-1], "--start-anywhere")

years = sum(len(it.read_text().split()) for cwd in disks for it in cwd.glob("restart"))
held("the chain went on") if years == 2 else broken("exit 0; the second segment has started from the initial state")
