#!/usr/bin/env python3
"""B471; P14: a job resumes after a power cut.

Rank 0 consumes an input. Two snapshots later, rank 1 makes a file of that name and removes it. A script delivers the next input there, rank 0
reads it, and rank 1 removes it and writes its own.
The power is cut. The resume must not take the last file for a second delivery.

`control`: rank 1 has not used the name before.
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
    return Job(f"--local-nodes 2 --spares 1 --interval off --exclude {CUES} {options}", f"-n 2 {program}", cwd, home, **popen)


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


program = build(FRAME.replace("else stage(9);", """else {
    stage(1);
    if (!CONTROL) append("input", 0), unlink("input");
    stage(2);
    stage(4);
    unlink("input"), append("input", 2);
    stage(5);
}""") + r"""
static void model(void) {
    close(open("input", O_RDONLY)), unlink("input");
    stage(3);
    close(open("input", O_RDONLY));
    stage(6);
}""", flags=f"-w -DCONTROL={int(CONTROL)}")
import ctypes
CLONE_NEWNS = 0x20000
ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0 or void("this needs root, for a mount namespace")
shell("mount --make-rprivate /")
disks, mount, options = fresh(), fresh(), f"--archive {fresh()}"
shell(f"truncate -s 32M {disks}/first; mkfs.ext4 -q {disks}/first; mount {disks}/first {mount}")
atexit.register(subprocess.call, ["umount", "-l", mount])
(mount / "run").mkdir()
(mount / "run" / "input").write_text("0\n")
job = start(options, mount / "run")
reach(1)
reach(3)
snapshot()
snapshot()
go(1)
reach(2)
(job.cwd / "input").write_text("1\n")
shell(f"sync -f {mount}")
go(2, 3)
reach(6)
go(4)
reach(5)
job.stop()
shell(f"sync {mount}/run/input; cp {disks}/first {disks}/second; umount -l {mount}; mount {disks}/second {mount}")
for n in range(1, 5):
    (CUES / f"go{n}").unlink()
job = start(options, mount / "run", job.home)
go(1)
reach(2)
go(2, 3)
(CUES / "at6").unlink()
job.until((CUES / "at6").exists)
code = finish()

held("the run went on") if code == 0 else (broken if "delivered" in job.said() else void)(f"exit {code}: {job.said()[-300:]}")
