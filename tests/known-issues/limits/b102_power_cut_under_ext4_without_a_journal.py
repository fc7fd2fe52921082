#!/usr/bin/env python3
"""B102; P10, P12: after a power cut the job's files end as in a plain run, or the job stops.

The working directory is on an ext4 without a journal of its own. After a snapshot the model appends a line to out.txt, and syncs that file.
The power is cut: the job is resumed on a copy of what had reached the disk. That has the line, but none of its undo records, so the line
is written again, and the job ends with 0.

`control`: the ext4 has a journal.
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


def shell(script):
    subprocess.run(["bash", "-ec", script], capture_output=True).returncode == 0 or void(f"failed, perhaps for want of root: {script}")


program = build(FRAME + r"""
static void model(void) {
    for (int n = 1; n <= 3; n++) { append("out.txt", n); fsync(open("out.txt", O_RDONLY)); stage(n); }
}""", flags="-w")
import ctypes
CLONE_NEWNS = 0x20000
ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0 or void("this needs root, for a mount namespace")
shell("mount --make-rprivate /")
disks, mount, options = fresh(), fresh(), f"--archive {fresh()}"
shell(f"truncate -s 32M {disks}/first; mkfs.ext4 -q {'' if CONTROL else '-O ^has_journal'} {disks}/first; mount {disks}/first {mount}")
atexit.register(subprocess.call, ["umount", "-l", mount])
(mount / "run").mkdir()
job = start(options, mount / "run")
reach(1)
snapshot()
shell(f"sync -f {mount}")
go(1)
reach(2)
job.stop()
shell(f"cp {disks}/first {disks}/second; umount -l {mount}; e2fsck -fy {disks}/second || true; mount {disks}/second {mount}")
job = start(options, mount / "run", job.home)
stopped(finish(), "journal")

found = (job.cwd / "out.txt").read_text().split()
held("the output is right") if found == ["1", "2", "3"] else broken(f"exit 0; the output is {found} instead of 1, 2, 3")
