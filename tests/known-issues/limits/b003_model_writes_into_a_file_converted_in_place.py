#!/usr/bin/env python3
"""B3; P12, P20: a script's edit of a finished file is set aside, and the model never writes into it.

The model opens hist.nc for each record, and has finished it. A script converts it to hist.tmp (here with gzip), a node is lost, and the
script ends with `cat hist.tmp > hist.nc`. The inode stays, so the watch sees nothing. The restored model adds its last records to the
converted bytes. The job ends with 0, and hist.nc is neither the model's file nor the script's.

`control`: the script ends before the loss.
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


def hold(n):
    (CUES / f"go{n}").unlink()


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


def shell(script):
    subprocess.run(["bash", "-ec", script], cwd=job.cwd).returncode == 0 or void(f"failed: {script}")


program = build(FRAME + r"""
static void record(int n) {
    char bytes[1000];
    int fd = open("hist.nc", O_CREAT | O_RDWR, 0644);
    pwrite(fd, memset(bytes, 'a' + n, 1000), 1000, n * 1000);
    close(fd);
}
static void model(void) {
    record(0); record(1);
    stage(1);
    record(2); record(3);
    stage(2);
}""", flags="-w")
whole, last_step = b"".join(bytes([97 + n]) * 1000 for n in range(4)), "cat hist.tmp > hist.nc; rm hist.tmp"

job = start()
reach(1)
snapshot()
go(1)
reach(2)
shell("gzip -c hist.nc > hist.tmp")
converted = (job.cwd / "hist.tmp").read_bytes()
if CONTROL:
    shell(last_step)
hold(1)
lose()
reach(1)
if not CONTROL:
    shell(last_step)
stopped(finish(), "hist.nc")

found = (job.cwd / "hist.nc").read_bytes()
if found in (whole, converted):
    held("hist.nc is whole")
broken(f"exit 0; hist.nc is a mixture of the two, with {found.count(b'a' * 1000) + found.count(b'b' * 1000)} of its first 2 records")
