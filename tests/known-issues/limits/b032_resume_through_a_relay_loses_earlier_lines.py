#!/usr/bin/env python3
"""B32; P12, P19: no line of output is lost, and the same command resumes the job.

    ssh HOST cutline run -n 1 ./model > run.log

The job is suspended, and the same command is given again. The shell empties run.log, and cutline cannot see behind the program that relays
its output. The job ends with 0, and the log lacks the lines of the first command. A small relay stands in for `ssh`, or an `srun` on another machine.

`unsynced` (B33): the log is appended to, but a power cut takes what the relay has not synced. Emptying the log stands in for that.
`dies` (B34): the relay dies while the job runs, and is no `srun`.
`control`: the log is appended to.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

CONTROL = "control" in sys.argv[1:]
UNSYNCED, DIES = "unsynced" in sys.argv[1:], "dies" in sys.argv[1:]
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


program = build(FRAME + r"""
static void model(void) {
    for (int n = 1; n <= 2; n++) { printf("step %d\n", n); fflush(stdout); stage(n); }
}""", flags="-w")
cwd, home = fresh(), fresh()
log = cwd / "run.log"


def command():
    relay = "import os, sys; log = open(sys.argv[1], sys.argv[2], 0)\nwhile text := os.read(0, 4096): log.write(text)"
    # It must not inherit a standard output that is an empty file, which would be taken for the emptied log.
    line = [sys.executable, "-c", relay, log, "ab" if CONTROL or UNSYNCED else "wb"]
    relay = subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
    atexit.register(relay.kill)
    with relay.stdin:
        return start("", cwd, home, stdout=relay.stdin), relay


job, relay = command()
job.until(lambda: log.exists() and "step 1" in log.read_text()) or void("nothing was printed")
if DIES:
    relay.kill()
    relay.wait(30)
else:
    suspend()
    relay.wait(30)
    if UNSYNCED:
        log.write_text("")
    job, relay = command()
finish() == 0 or void(job.said()[-300:])
relay.wait(30)
found = log.read_text().splitlines()
held("the log is whole") if found == ["step 1", "step 2"] else broken(f"exit 0; the log has only {found}")
