#!/usr/bin/env python3
"""B102; P12: a machine that has lost its journal and `--dir` is not used with its old files.

The working directory is an own disk without extended attributes, and was empty when the job began. After a commit the model makes a file. The job
is killed, and the journal and `--dir` are deleted. The resume from the archive takes that file for an input, and appends to it again.

`control`: the disk has extended attributes.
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
    return Job(f"--local-nodes 2 --interval off --exclude {CUES} {options}", f"-n 1 {program}", cwd, home, **popen)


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


program = build(FRAME + r"""
static void model(void) {
    stage(1);
    append("out.txt", 1);
    stage(2);
}""", flags="-w")
import ctypes
CLONE_NEWNS = 0x20000
ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0 or void("this needs root, for a mount namespace")
shell("mount --make-rprivate /")
cwd = fresh()
if not CONTROL:
    shell(f"mount -t ramfs -o mode=755 none {cwd}")
    atexit.register(subprocess.call, ["umount", "-l", cwd])
options = f"--local . --archive {fresh()}"
job = start(options, cwd)
reach(1)
snapshot()
job.until(lambda: job.events("snapshot_archived")) or void("nothing was archived")
go(1)
reach(2)
job.stop()
shell(f"rm -r {cwd}/.cutline-*")
job = start(options, cwd)
go(2)
job.until(lambda: job.events("restore_refused")) and held("the machine is left out")
(code := finish()) == 0 or held(f"the job has stopped with {code}")

found = (cwd / "out.txt").read_text().split()
held("the output is right") if found == ["1"] else broken(f"exit 0; the output is {found} instead of 1")
