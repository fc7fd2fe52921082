#!/usr/bin/env python3
"""B9; P12: files end as in a plain run, or the job is refused.

The model also writes to a `bindfs` that is neither its working directory nor named by `--shared`. After a snapshot it deletes an older file
there. A script makes a log, which gets that inode number, and the model appends to it. The log is taken for the deleted file, whose undo record
is there already, and a loss leaves it wrong.

`control`: the deleted file stays open, so its number is not given away.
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


def shell(script):
    subprocess.run(["bash", "-ec", script], capture_output=True).returncode == 0 or void(f"failed, perhaps for want of root: {script}")


disk, side, backing = fresh(), fresh(), fresh()
program = build(FRAME + r"""
static void model(void) {
    stage(1);
    unlink(SIDE "/old");
    stage(2);
    append(SIDE "/log", 2);
    stage(3);
}""".replace("SIDE", f'"{side}"'), flags="-w")
import ctypes
CLONE_NEWNS = 0x20000
ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0 or void("this needs root, for a mount namespace")
shell("mount --make-rprivate /")
# A disk of its own, so that nobody else takes the number.
shell(f"truncate -s 8M {disk}/image; mkfs.ext4 -q {disk}/image; mount {disk}/image {backing}; bindfs {backing} {side}")
atexit.register(subprocess.call, ["umount", "-l", side, backing])
(backing / "old").write_text("0\n")
kept = CONTROL and open(backing / "old")
job = start()
reach(1)
snapshot()
go(1)
reach(2)
(side / "log").write_text("1\n")
go(2)
reach(3)
lose()
(code := finish()) == 0 or held(f"the job has stopped with {code}")

found = (side / "log").read_text().split() if (side / "log").exists() else None
held("the log is right") if found == ["1", "2"] else broken(f"exit 0; the log has {found} instead of 1, 2")
