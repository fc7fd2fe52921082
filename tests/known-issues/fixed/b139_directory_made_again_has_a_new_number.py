#!/usr/bin/env python3
"""B139; P13, P14: a directory keeps its inode number across a restore, as `rmtree` expects between its `lstat` and its `fstat`.

The model looks at a directory and then at forty others. After the snapshot it compares the number, and removes the
directory. A node is lost, the rollback makes the directory again, and the comparison fails.

`control`: it looks at nothing else.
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
#include <sys/stat.h>
static void model(void) {
    struct stat before, after;
    mkdir("scratch", 0755);
    lstat("scratch", &before);
    for (char name[] = "A"; OTHER && *name < 'A' + 40; ++*name) mkdir(name, 0755), stat(name, &after);
    stage(1);
    int fd = open("scratch", O_RDONLY);
    fstat(fd, &after);
    close(fd);
    rmdir("scratch");
    stage(2);
    puts(before.st_ino == after.st_ino ? "same" : "other");
}""".replace("OTHER", "0" if CONTROL else "1"), flags="-w")
job = start()
reach(1)
snapshot()
# So that the file system cannot give the new directory the old number.
old = os.open(job.cwd / "scratch", os.O_RDONLY)
go(1)
reach(2)
lose()
finish() == 0 or void(f"the job has failed: {job.said()[-300:]}")

held("the number was kept") if job.out.read_text() == "same\n" else broken("the directory has another number")
