#!/usr/bin/env python3
"""B424; P14, P20: a run goes on by itself after a loss, also if a script has been at its output.

The model has a history file of 300 MiB open at a commit, which is more than a node copies at once. It closes the file, and a
script edits the header in place before any copy has been made. Then a node is lost, and the run ends with 65.

`stops`: without `--if-taken redo` the run must stop, and that option must then be a cure.
`control`: nobody edits it.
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


program = build(FRAME + r"""
static void model(void) {
    int history = open("history", O_WRONLY | O_CREAT, 0644);
    write(history, "header", 6);
    pwrite(history, "day 1", 5, 300 << 20);
    stage(1);
    pwrite(history, "day 2", 5, (300 << 20) + 5);
    close(history);
    stage(2);
}""", flags="-w")
STOPS = "stops" in sys.argv[1:]
job = start("" if STOPS else "--if-taken redo")
reach(1)
snapshot()
# Its agent makes the copy, and is held up so that the script comes first.
os.kill([up for up in job.events("node_up") if up["node"] == job.rank(0)["node"]][-1]["pid"], signal.SIGSTOP)
go(1)
reach(2)
if not CONTROL:
    with (job.cwd / "history").open("r+b") as file:
        file.write(b"HEADER")
lose()
code = finish()
if STOPS and not CONTROL:
    code == 65 and "--if-taken redo" in job.said() or broken(f"exit {code} without that cure: {job.said()[-300:]}")
    job = start("--if-taken redo", job.cwd, job.home)
    code = finish()

with (job.cwd / "history").open("rb") as file:
    if code == 0 and file.read(6) == b"header":
        held("the run went on")
(broken if code == 0 or "history" in job.said() else void)(f"exit {code}: {job.said().strip().splitlines()[-1][:200]}")
